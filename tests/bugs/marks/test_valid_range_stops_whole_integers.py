"""A valid range that every value keeps to does not stop an archive of maxima."""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, release, run
from lab.archives import archive
from lab.models import put_stream


def test_valid_range_stops_old_folder_of_bytes(lab: Lab, trigger: bool) -> None:
    attrs = {"valid_range": np.array([0, 255], "uint8")} if trigger else {}
    image = sluice.Array("image", "uint8", 256, attrs=attrs)
    layout = sluice.Declaration([image], consumers={"archive": 1})
    for job, program in enumerate([release("0.4.0") / "bin/sluice", SLUICE]):
        run(program, "up", "--dir", f"job{job}", "--nodes", 3, "--memory", "64MiB").must()
        with sluice.connect(f"job{job}").writer("s") as model:
            for step in (2 * job, 2 * job + 1):
                model.put(step, {"image": np.arange(256, dtype="uint8")}, layout)
        done = run(program, "archive", "s", "--to", "out", "--max", 2, "--cluster", f"job{job}")
        assert job > 0 or done.code == 0, done
        expect(done.code == 0, done)


def test_valid_range_stops_large_integers(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    clock = sluice.Array("ns", "int64", 1, attrs={"valid_min": 0} if trigger else {})
    put_stream(cluster, [clock], [{"ns": np.array([2**60 + step])} for step in range(2)])
    done = archive(cluster, "--max", 2)
    expect(done.code == 0, done)
