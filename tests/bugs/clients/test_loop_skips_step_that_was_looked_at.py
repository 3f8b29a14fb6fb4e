"""A new loop gives the steps that `next` gave, unless the program has released or kept them."""

import numpy as np
import pytest

import sluice
from lab import Lab, expect


@pytest.mark.parametrize("fate", ["unpinned", "dropped", "open", "kept"])
def test_loop_skips_step_that_was_looked_at(lab: Lab, fate: str) -> None:
    client = lab.up().connect()
    layout = sluice.Declaration([sluice.Array("rain", "float64", 4)], consumers={"g": 1})
    with client.writer("s") as model:
        for number in range(3):
            model.put(number, {"rain": np.ones(4)}, layout)

    reader = client.reader("s", "g")
    first = reader.next()
    if fate == "unpinned":
        first.unpin()
    elif fate == "kept":
        first.keep()
    elif fate == "dropped":
        del first
    numbers = []
    for step in reader:
        assert step["rain"][0] == 1
        numbers.append(step.number)
        step.release()
    expect(numbers == ([1, 2] if fate == "kept" else [0, 1, 2]), f"the loop had {numbers}")
