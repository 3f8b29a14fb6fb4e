"""A block of a fixed array may move from one rank to another."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect

DEPTH = np.arange(6.0)


def blocks(*numbers: int) -> list[sluice.Piece]:
    return [
        sluice.Piece(name, DEPTH[2 * n : 2 * n + 2], (2 * n,))
        for n in numbers
        for name in ("t", "depth")
    ]


def cells(*indices: int) -> list[sluice.Piece]:
    own = sluice.IndexList(np.array(indices, int))
    return [sluice.Piece(name, DEPTH[own.indices], own) for name in ("t", "depth")]


BALANCINGS = {
    "blocks": [[blocks(0, 1), blocks(2)], [blocks(0), blocks(1, 2)]],
    "no cells": [[cells(0, 3), cells(1, 2, 4, 5)], [cells(), cells(0, 1, 2, 3, 4, 5)]],
}


@pytest.mark.parametrize("balancing", BALANCINGS)
def test_rank_cannot_give_up_part_of_fixed_array(lab: Lab, trigger: bool, balancing: str) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array("t", "float64", 6), sluice.Array("depth", "float64", 6, fixed=trigger)]
    layout = sluice.Declaration(arrays, participants=2, consumers={"g": 1})
    writers = [client.writer("s", rank, run="model") for rank in range(2)]

    def put_step(step: int) -> None:
        for writer, pieces in zip(writers, BALANCINGS[balancing][step], strict=True):
            writer.put(step, pieces, layout)

    put_step(0)
    error = error_of(lambda: put_step(1))
    expect(error is None, f"the same values, divided otherwise, are refused: {error}")
    assert (client.reader("s", "g").open(1)["depth"][:] == DEPTH).all()
