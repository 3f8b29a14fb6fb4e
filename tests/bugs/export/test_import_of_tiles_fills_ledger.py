"""Steps whose many arrays were put in the same tiles, with holes between."""

import numpy as np
import pytest
from moves import load, save

import sluice
from lab import Lab, expect

SIDE, TILE, RANKS = 128, 2, 16


@pytest.mark.parametrize("tiles", [4096, 2400])
def test_import_of_tiles_fills_ledger(lab: Lab, tiles: int) -> None:
    """A cluster takes back what an equal one held. With 4,096 tiles there is no hole."""
    names = [f"v{number}" for number in range(300)]
    specs = [sluice.Array(name, "float32", (SIDE, SIDE), fill=-1) for name in names]
    layout = sluice.Declaration(specs, participants=RANKS, consumers={"g": 1})
    corners = [(y, x) for y in range(0, SIDE, TILE) for x in range(0, SIDE, TILE)]
    values = np.random.default_rng(0).integers(0, 2**32, (TILE, TILE), "uint32").view("float32")
    first = lab.up("--nodes", 6)
    client = first.connect()
    writers = [client.writer("s", rank) for rank in range(RANKS)]
    for step in range(3):
        ice = [corners[at] for at in np.random.default_rng(step).permutation(len(corners))[:tiles]]
        for rank, writer in enumerate(writers):
            pieces = [sluice.Piece(name, values, at) for at in ice[rank::RANKS] for name in names]
            writer.put(step, pieces, layout)
    save(first).must()
    imported = load(lab.up("--nodes", 6, name="second"), "--wait", 60)
    expect(imported.code == 0, imported)
