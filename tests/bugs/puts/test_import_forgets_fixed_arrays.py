"""An imported stream knows its fixed arrays, even if every step had been read."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

GRID = np.arange(1.0, 9.0)
LAYOUT = sluice.Declaration(
    [sluice.Array("depth", "float64", 8, fill=-1, fixed=True), sluice.Array("tide", "float64", 8)],
    participants=2,
    consumers={"analysis": 1},
)


def launch(client: sluice.Client, steps: range, ranks_with_grid: set[int]) -> None:
    writers = [client.writer("ocean", rank) for rank in range(2)]
    for step in steps:
        for rank, writer in enumerate(writers):
            pieces = [sluice.Piece("tide", np.full(4, float(step)), (4 * rank,))]
            if step == steps[0] and rank in ranks_with_grid:
                pieces.append(sluice.Piece("depth", GRID[4 * rank : 4 * rank + 4], (4 * rank,)))
            writer.put(step, pieces, LAYOUT)
    for writer in writers:
        writer.detach()


def test_import_forgets_fixed_arrays(lab: Lab, one_run: None, trigger: bool) -> None:
    first = lab.up("--nodes", 3)
    client = first.connect()
    launch(client, range(3), {0, 1})
    reader = client.reader("ocean", "analysis")
    for _ in range(3 if trigger else 2):
        reader.next().release()
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved", "--keep-open").must()
    second.sluice("rewind", "ocean", 3).must()
    client = second.connect()
    error = error_of(lambda: launch(client, range(3, 5), {0}))
    if error is None:
        depth = client.reader("ocean", "analysis").open(4)["depth"][:]
        expect(np.array_equal(depth, GRID), f"no put was refused, and step 4 has the grid {depth}")
    assert isinstance(error, sluice.errors.ConflictError)
