"""A writer's part of a fixed array, put once, appears in every later step.

Rank 1 puts without a declaration, as the manual allows, and comes late to a first step that has
been aborted. Its put, which has its part of the grid, gets `aborted`, and it goes on with the next
step. Every later step then opens with the fill value in rank 1's part of the grid, and no call
fails: the right grid is [10, 20], and readers get [10, -1]. If that same put carries the
declaration, the grid is whole (`test_aborted_first_step_takes_a_ranks_grid_along`). A started put
and a draft that have no declaration lose it in the same way.

Cause: `LoadFixed` (src/client/writing/contents.cpp) keeps nothing until the call has a schema, and
`Writing::Begin` (writing.cpp) returns `aborted` before the grant has brought one. The first step to
complete then becomes the stream's standard in `FixedAfter`, holes and all.

Rule: the end of a step must not cost a writer its fixed pieces, however it learns the declaration.
So the refusal brings the step's declaration, or a writer whose pieces were never sorted into fixed
and others is refused its next seal of a step with fixed arrays that it has put nothing of.
"""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect

DEPTHS = np.array([10.0, 20.0])
BAY = sluice.Declaration(
    [sluice.Array("depth", "float64", 2, fill=-1, fixed=True), sluice.Array("tide", "float64", 2)],
    participants=2,
    consumers={"maps": 1},
)


@pytest.mark.usefixtures("one_run")
def test_undeclared_put_forgets_grid(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    early, late = (client.writer("s", rank) for rank in range(2))
    of_late = None if trigger else BAY
    early.put(0, {"depth": DEPTHS[:1], "tide": np.zeros(1)}, BAY)
    cluster.sluice("abort", "s", 0).must()
    with pytest.raises(sluice.errors.AbortedError):
        late.put(0, {"depth": DEPTHS[1:], "tide": np.zeros(1)}, of_late, start=(1,))

    early.put(1, {"tide": np.ones(1)}, BAY)
    if error_of(lambda: late.put(1, {"tide": np.ones(1)}, of_late, start=(1,))):
        return  # To be told is right too.
    depth = client.reader("s", "maps").next()["depth"][...]
    expect(depth.tolist() == DEPTHS.tolist(), f"step 1 has the grid {depth}, and no call failed")
