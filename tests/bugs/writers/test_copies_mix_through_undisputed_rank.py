"""Two live copies of a model complete a step that is half of each, although both have opened the
same rank.

Trigger: two unnamed copies use one stream by mistake, and one rank of the first is slow to open.
The first copy's rank 0 puts, and goes on computing. The second copy opens both ranks, so the ledger
knows that rank 0 is disputed. Its rank 1 has fenced nobody, and completes the step at once. Readers
get it with no error.
Cause: CheckNoRival (src/core/steps/runs.cpp) waits only for the writers that were fenced from the
putter's own rank.
"""

import numpy as np

from lab import Lab, declaration, error_of, expect, open_bug

HALVES = declaration(2, participants=2)


@open_bug("copies_mix_through_undisputed_rank")
def test_copies_mix_through_undisputed_rank(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    first = [cluster.connect().writer("s", rank) for rank in range(1 if trigger else 2)]
    first[0].put(0, {"a": np.full(1, 1, "uint8")}, HALVES, start=(0,))

    second = [cluster.connect().writer("s", rank) for rank in range(2)]
    error_of(lambda: second[1].put(0, {"a": np.full(1, 2, "uint8")}, HALVES, start=(1,), timeout=4))

    got: list[int] = []
    error_of(lambda: got.extend(cluster.connect().reader("s", "g", timeout=1).open(0)["a"][:]))
    expect(len(set(got)) < 2, f"the step has the values of copies {got}")
