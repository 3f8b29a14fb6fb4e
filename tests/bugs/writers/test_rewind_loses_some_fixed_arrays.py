"""After a rewind, a step whose new writers left out some of the fixed arrays had holes there."""

import numpy as np
import pytest

import sluice
from lab import Lab

SEA = np.array([5.0, 6, 7, 8, -1, -1])
LAYOUT = sluice.Declaration(
    [
        *(sluice.Array(name, "float64", 6, fill=-1, fixed=True) for name in ("depth", "angle")),
        sluice.Array("ntimes", "float64", fill=-1, fixed=True, shared=True),
    ],
    participants=2,
)


def part(rank: int, end: int = 6, add: float = 0) -> dict[str, sluice.Piece]:
    own = slice(0, 2) if rank == 0 else slice(2, end)
    values = np.where(SEA > 0, SEA + add, SEA)[own]
    pieces = [sluice.Piece(name, values, (own.start,)) for name in ("depth", "angle")]
    return {piece[0]: piece for piece in [*pieces, sluice.Piece("ntimes", np.array(add + 1.0))]}


def test_rewind_loses_some_fixed_arrays(lab: Lab) -> None:
    client = lab.up("--nodes", 3).connect()

    def leg(*parts: dict[str, sluice.Piece], without: tuple[str, ...] = ()) -> None:
        for rank, pieces in enumerate(parts):
            with client.writer("s", rank) as writer:
                given = [piece for name, piece in pieces.items() if name not in without]
                writer.put(0, given, LAYOUT)
                writer.put(1, [], LAYOUT)

    leg(part(0), part(1))
    for name in "depth", "angle", "ntimes":
        client.rewind("s", 0)
        with pytest.raises(sluice.errors.ConflictError, match=f"lacks values.*'{name}'"):
            leg(part(0), part(1), without=(name,))
    client.rewind("s", 0)
    with pytest.raises(sluice.errors.ConflictError, match="every new writer must put"):
        leg({}, part(1))

    # Other values with the land left out are right, and so is more land that is put as such.
    client.rewind("s", 0)
    leg(part(0, add=1), part(1, end=4, add=1))
    assert client.observer("s").open(1)["depth"][...].tolist() == [6, 7, 8, 9, -1, -1]
    client.rewind("s", 0)
    leg({**part(0), "depth": sluice.Piece("depth", np.full(2, -1.0))}, part(1))
    assert client.observer("s").open(1)["depth"][...].tolist() == [-1, -1, 7, 8, -1, -1]
