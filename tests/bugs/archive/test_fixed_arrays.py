"""Fixed arrays and texts through restarts, and in archives and exports."""

from contextlib import suppress

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.archives import archive, opened

# Two tiles, which stick out.
GRID = np.random.default_rng(0).random((1025, 1101))
LAYOUT = sluice.Declaration(
    [
        sluice.Array("h", "float64", GRID.shape, dims=("y", "x"), fixed=True),
        sluice.Array("crs", "int32", fill=-9, attrs={"grid_mapping_name": "mercator"}, fixed=True),
        sluice.Array("note", "text", (2, 3_000_000), dims=("line", "letters")),
    ],
    consumers={"archive": 1},
)


def restart(client: sluice.Client, first: int, grid: object) -> None:
    client.rewind("s", first)
    with client.writer("s") as writer:
        writer.put(first, {"h": np.asarray(grid), "note": [f"step {first}"]}, LAYOUT)
        writer.put(first + 1, {}, LAYOUT)


def test_another_grid_does_not_pass_for_that_of_surviving_rows(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, "--memory", "512MiB")
    restart(cluster.connect(), 0, GRID)
    archive(cluster).must()
    restart(cluster.connect(), 1, GRID + 1)
    refused = archive(cluster)
    assert refused.code == 1
    assert "'h' is fixed, and has changed its values" in refused.err
    assert cluster.steps() == [1, 2]
    (aside,) = (lab.folder / "out/.sluice/rewound").glob("1-1-*")
    for store in opened(), opened(aside):
        np.testing.assert_array_equal(store.h, GRID)
        assert store.crs.grid_mapping_name == "mercator"
    assert opened().note.values.tolist() == [[b"step 0", b""]]
    restart(cluster.connect(), 0, GRID + 1)
    archive(cluster).must()
    np.testing.assert_array_equal(opened().h, GRID + 1)


def test_imported_steps_keep_their_own_and_bind_the_next(lab: Lab) -> None:
    cluster, later = (lab.up("--nodes", 3, "--memory", "512MiB", name=name) for name in "ab")
    restart(cluster.connect(), 0, GRID)
    restart(cluster.connect(), 1, GRID + 1)
    cluster.sluice("export", "--to", "saved").must()
    assert opened("saved/s/0", consolidated=False).note.values.tolist() == [b"step 0", b""]
    assert opened("saved/s/2", consolidated=False).note.values.tolist() == [b"", b""]
    later.sluice("import", "--from", "saved", "--keep-open").must()
    client = later.connect()
    for number, wanted in enumerate([GRID, GRID + 1, GRID + 1]):
        np.testing.assert_array_equal(client.observer("s").open(number)["h"][...], wanted)
    with client.writer("s") as writer:
        with np.testing.assert_raises_regex(sluice.errors.ConflictError, "need a rewind"):
            writer.put(3, {"h": GRID}, LAYOUT)
        writer.put(3, {"h": GRID + 1}, LAYOUT)


DEPTHS = np.array([10.0, 20.0])


def bay(ranks: int = 1) -> sluice.Declaration:
    depth = sluice.Array("depth", "float64", 2, fill=-1, fixed=True)
    return sluice.Declaration([depth, sluice.Array("tide", "float64")], participants=ranks)


def test_aborted_first_step_takes_a_ranks_grid_along(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    early, late = (client.writer("s", rank) for rank in range(2))
    early.put(0, [sluice.Piece("depth", DEPTHS[:1])], bay(2))
    cluster.sluice("abort", "s", 0).must()
    with pytest.raises(sluice.errors.AbortedError):
        late.put(0, [sluice.Piece("depth", DEPTHS[1:], (1,))], bay(2))
    for writer in early, late:
        writer.put(1, {}, bay(2))
    np.testing.assert_array_equal(client.observer("s").open(1)["depth"][...], DEPTHS)


def test_repeat_with_grid_in_its_own_put_conflicts(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    writer = client.writer("s")
    writer.put(0, {"depth": DEPTHS, "tide": 0.0}, bay())
    writer.put(1, {"tide": 1.0}, bay())
    writer.detach()
    writer = client.writer("s")
    repeated = False
    with suppress(sluice.errors.ConflictError):
        if trigger:
            writer.put(1, {"depth": DEPTHS}, bay(), seal=False)
        writer.put(1, {"tide": 1.0} if trigger else {"depth": DEPTHS, "tide": 1.0}, bay())
        repeated = True
    expect(repeated, "an equal repeat was refused")


def test_declared_put_overtakes_undeclared_grid(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    first, second = (client.writer("s", rank) for rank in range(2))
    started = [
        second.start_put(0, [sluice.Piece("depth", DEPTHS[1:], (1,))]),
        second.start_put(1, {}, bay(2) if trigger else None),
    ]
    first.put(0, [sluice.Piece("depth", DEPTHS[:1])], bay(2))
    started[0].wait()
    sealed = False
    with suppress(sluice.errors.ConflictError):
        first.put(1, {}, bay(2))
        started[1].wait()
        sealed = True
    expect(sealed, "step 1 lacks a rank's part of the grid")
