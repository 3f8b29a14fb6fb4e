"""After an import, a writer that omits a fixed array or changes it gets `conflict`."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect

GRID = np.arange(4.0)
LAYOUT = sluice.Declaration(
    [sluice.Array("grid", "float64", 4, fill=np.nan, fixed=True), sluice.Array("t", "float64")],
    consumers={"maps": 1},
)


@pytest.mark.parametrize("grid", [{}, {"grid": GRID + 1}], ids=["omitted", "changed"])
def test_export_forgets_fixed_arrays(lab: Lab, trigger: bool, grid: dict[str, object]) -> None:
    first, second = (lab.up("--nodes", 3, name=name) for name in "ab")
    client = first.connect()
    writer = client.writer("s")
    writer.put(0, {"grid": GRID, "t": np.float64(0)}, LAYOUT)
    writer.put(1, {"t": np.float64(1)}, LAYOUT)
    writer.detach()
    reader = client.reader("s", "maps")
    for _ in range(2 if trigger else 1):
        reader.next().release()
    first.sluice("export", "--to", "saved").must()
    second.sluice("import", "--from", "saved", "--keep-open").must()

    client = second.connect()
    writer = client.writer("s")
    refusal = error_of(lambda: writer.put(2, {"t": np.float64(2), **grid}, LAYOUT))  # type: ignore[arg-type]
    got = None if refusal else client.observer("s").open(2)["grid"][...]
    expect(isinstance(refusal, sluice.errors.ConflictError), f"step 2 has the grid {got}")
