"""A step with fewer participants does not end a clash of two copies."""

import numpy as np

from lab import Lab, declaration, error_of, expect
from sluice.errors import FencedError


def test_small_step_ends_clash_of_copies(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    ones, twos = ({"a": np.full(1, value, "uint8")} for value in (1, 2))
    first = [cluster.connect().writer("s", rank, run="first") for rank in range(2)]
    second = cluster.connect().writer("s", 0, run="second")
    assert isinstance(error_of(lambda: first[0].put(0, ones, declaration(1))), FencedError)
    if trigger:
        error_of(lambda: second.put(0, twos, declaration(1), timeout=4))

    halves = declaration(2, participants=2)
    error_of(lambda: second.put(1, twos, halves, start=(0,), timeout=4))
    error_of(lambda: first[1].put(1, ones, halves, start=(1,), timeout=4))
    got: list[int] = []
    error_of(lambda: got.extend(cluster.connect().reader("s", "g", timeout=1).open(1)["a"][:]))
    expect(len(set(got)) < 2, f"step 1 has the values of copies {got}")
