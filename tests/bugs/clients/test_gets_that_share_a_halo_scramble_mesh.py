"""Two gets that run at once and share a halo return other cells' values, if the array was put with
index lists. Both succeed.

Trigger: a reader starts a non-blocking get for each of its tiles, with halos, into one array, and
waits for all. It touches nothing meanwhile, and both gets ask for the same cells in the same
places. That is right if the step was put in boxes, and also if one get has both pieces. Here cells
get other cells' values, even far from the halo.
Cause: `ListedGet` in src/client/lists/listed_get.cpp. A get uses its target as scratch space and
shuffles it at the end (routes.cpp, `Shuffle::Apply`). It guards against shared halos only among the
pieces of one call.
"""

from pathlib import Path

import numpy as np

import sluice
from lab import Lab, expect, open_bug, run

CELLS, RANKS, STEPS = 1000, 4, 10


@open_bug("gets_that_share_a_halo_scramble_mesh")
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
