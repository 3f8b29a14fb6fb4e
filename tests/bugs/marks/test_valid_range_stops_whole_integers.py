"""A valid range that every value keeps to does not stop an archive of maxima."""

from functools import partial

import numpy as np

import sluice
from lab import SLUICE, Cluster, Lab, expect, program_of
from lab.archives import archive
from lab.models import put_stream


def test_valid_range_stops_old_folder_of_bytes(lab: Lab, trigger: bool) -> None:
    attrs = {"valid_range": np.array([0, 255], "uint8")} if trigger else {}
    image = sluice.Array("image", "uint8", 256, attrs=attrs)
    layout = sluice.Declaration([image], consumers={"archive": 1})

    def put(cluster: Cluster, job: int) -> None:
        with cluster.connect().writer("s") as model:
            for step in (2 * job, 2 * job + 1):
                model.put(step, {"image": np.arange(256, dtype="uint8")}, layout)

    for job, program in enumerate([program_of("0.4.0"), SLUICE]):
        cluster = lab.up("--nodes", 3, name=f"job{job}", program=program)
        cluster.call(partial(put, job=job))
        done = cluster.sluice("archive", "s", "--to", "out", "--max", 2)
        assert job > 0 or done.code == 0, done
        expect(done.code == 0, done)


def test_valid_range_stops_large_integers(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    clock = sluice.Array("ns", "int64", 1, attrs={"valid_min": 0} if trigger else {})
    put_stream(cluster, [clock], [{"ns": np.array([2**60 + step])} for step in range(2)])
    done = archive(cluster, "--max", 2)
    expect(done.code == 0, done)
