"""Two copies of a model that have been found out mix their steps again, once a step with fewer
participants has completed.

Trigger: two unnamed copies on one stream, whose first step, such as the grid, is put by rank 0
alone. The second copy has so far opened only rank 0. The first copy's rank 0 gets `fenced`, while
its rank 1 runs on. Readers then get a step that is half of each, with no error.
Cause: EndClashIfWon (src/core/steps/runs.cpp) takes any step that covers the disputed ranks for
proof that one copy has won, though writers from before the clash still own other ranks.
"""

import numpy as np

from lab import Lab, declaration, error_of, expect, open_bug
from sluice.errors import FencedError


@open_bug("small_step_ends_clash_of_copies")
def test_small_step_ends_clash_of_copies(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    ones, twos = ({"a": np.full(1, value, "uint8")} for value in (1, 2))
    first = [cluster.connect().writer("s", rank) for rank in range(2)]
    second = cluster.connect().writer("s", 0)
    assert isinstance(error_of(lambda: first[0].put(0, ones, declaration(1))), FencedError)
    if trigger:
        error_of(lambda: second.put(0, twos, declaration(1), timeout=4))

    halves = declaration(2, participants=2)
    error_of(lambda: second.put(1, twos, halves, start=(0,), timeout=4))
    error_of(lambda: first[1].put(1, ones, halves, start=(1,), timeout=4))
    got: list[int] = []
    error_of(lambda: got.extend(cluster.connect().reader("s", "g", timeout=1).open(1)["a"][:]))
    expect(len(set(got)) < 2, f"step 1 has the values of copies {got}")
