"""Gets that run at once may share a halo, however their array was put."""

from pathlib import Path

import numpy as np

import sluice
from lab import Lab, expect, run

CELLS, RANKS, STEPS = 1000, 4, 10


def test_gets_that_share_a_halo_scramble_mesh(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    reader = lab.compile(Path(__file__).with_name("halo_gets.c"))
    layout = sluice.Declaration(
        [sluice.Array("t", "float64", CELLS)], participants=RANKS, consumers={"g": 1}
    )

    def wrong_cells(first: int, lists: bool, how: str) -> list[str]:
        order = np.random.default_rng(1).permutation(CELLS) if lists else np.arange(CELLS)
        for rank, own in enumerate(np.split(order, RANKS)):
            with client.writer("s", rank) as model:
                for step in range(first, first + STEPS):
                    model.put(
                        step,
                        {"t": own.astype(float)},
                        layout,
                        start=[sluice.IndexList(own) if lists else own[0]],
                    )
        said = run(reader, how).must().text.split()
        assert cluster.steps() == []
        return said

    assert wrong_cells(0, False, "two") == ["0", "0"]
    wrong, outside = wrong_cells(STEPS, True, "two" if trigger else "one")
    expect(
        wrong == "0", f"{wrong} cells have another cell's value, {outside} of them outside the halo"
    )
