"""An archive that 0.5.0 began with --arrays cannot go on if an axis's values move.

A model's layers move, so the array `z` of the axis `z` changes at every step. 0.5.0 stops at such
an array, so its user gives `--arrays temp --mean 4`. The nodes are upgraded in mid-period.

Right: the same command, or the same with --no-coordinates, goes on and completes the period. Got:
the same command exits with 1, "array 'z' is the coordinate of its axis, and has changed its
values". With --no-coordinates it exits with 1 too, "'out' is the archive of stream 's' --arrays
temp --mean 4: give just that, or another folder". No command can go on in the folder, the steps
wait and stall the model, and the released steps of the open period cannot be joined with the rest.

Cause: RecipeFrom in src/archive/series/catalog.cpp reads a recipe that lacks `takes_coordinates` as
true, though 0.5.0 took none, and SeriesStore::Load in store.cpp refuses any other recipe.

Rule: a setting that an earlier release did not record has the value that describes what that
release did, or else is open, and the first run of this release may choose it.
"""

import numpy as np

from lab import Cluster, Lab, expect, open_bug, program_of, wait_until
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


@open_bug("old_archive_cannot_leave_out_coordinates")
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
