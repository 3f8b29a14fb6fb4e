"""An archive that 0.5.0 began with --arrays goes on, with or without the coordinates.

The model's layers move, so the array `z` of the axis `z` must be left out.
"""

import numpy as np

from lab import Cluster, Lab, expect, program_of, wait_until
from lab.archives import opened

OPTIONS = ["archive", "s", "--to", "out", "--arrays", "temp", "--mean", 4]


def put(cluster: Cluster, steps: range, moves: bool) -> None:
    import sluice  # Of the cluster's release.

    arrays = [sluice.Array(name, "float64", 3, dims="z") for name in ("temp", "z")]
    layout = sluice.Declaration(arrays, consumers={"archive": 1})
    writer = cluster.connect().writer("s")
    for step in steps:
        depths = np.arange(3.0) + (step / 10 if moves else 0)
        writer.put(step, {"temp": np.full(3, float(step)), "z": depths}, layout)
    writer.detach()


def test_old_archive_cannot_leave_out_coordinates(lab: Lab, trigger: bool) -> None:
    cluster = lab.up(program=program_of("0.5.0"))
    cluster.call(lambda old: put(old, range(6), trigger))
    archive = lab.spawn(cluster.program, *OPTIONS)
    wait_until(lambda: not cluster.steps(), "the archive to catch up")
    archive.terminate()
    archive.wait()

    cluster.upgrade()
    put(cluster, range(6, 12), trigger)
    cluster.sluice("close", "s").must()
    as_advised = cluster.sluice(*OPTIONS, "--no-coordinates")
    as_before = cluster.sluice(*OPTIONS)
    expect(0 in (as_advised.code, as_before.code), f"{as_advised}\n{as_before}")
    assert opened()["temp"][:, 0].values.tolist() == [1.5, 5.5, 9.5]
