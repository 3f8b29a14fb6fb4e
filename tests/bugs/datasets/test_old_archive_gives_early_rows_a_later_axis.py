"""An archive shows no row with coordinates that its step did not have.

Release 0.5.0 saves three steps without their depths, and the model then goes on with other depths.
"""

import numpy as np

from lab import Cluster, Lab, expect, program_of, wait_until
from lab.archives import opened

OPTIONS = ("archive", "s", "--to", "out", "--arrays", "temp")
DEPTHS = [0.0, 10.0, 20.0]


def put(cluster: Cluster, steps: range, depths: list[float]) -> None:
    import sluice  # Of the cluster's release.

    arrays = [sluice.Array(name, "float64", 3, dims="z") for name in ("temp", "z")]
    layout = sluice.Declaration(arrays, consumers={"archive": 1})
    writer = cluster.connect().writer("s")
    for step in steps:
        writer.put(step, {"temp": np.full(3, float(step)), "z": np.array(depths)}, layout)
    writer.detach()


def test_old_archive_gives_early_rows_a_later_axis(lab: Lab, trigger: bool) -> None:
    cluster = lab.up(program=program_of("0.5.0"))
    cluster.call(lambda old: put(old, range(3), DEPTHS))
    archive = lab.spawn(cluster.program, *OPTIONS)
    wait_until(lambda: not cluster.steps(), "the archive to catch up")
    archive.terminate()
    archive.wait()

    cluster.upgrade()
    put(cluster, range(3, 6), [0.0, 50.0, 500.0] if trigger else DEPTHS)
    cluster.sluice("close", "s").must()
    cluster.sluice(*OPTIONS).must()
    first = opened()["temp"][0]
    shown = first.coords["z"].values.tolist() if "z" in first.coords.variables else DEPTHS
    expect(shown == DEPTHS, f"step 0 had the depths {DEPTHS}, and is shown with {shown}")
