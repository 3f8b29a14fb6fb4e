"""A model deadlocks in a cluster that is nine tenths empty and has flash: one rank runs ahead, and
the late rank cannot put the stream that it writes first.

Trigger: nothing is declared. Rank 0 puts the grid to a stream of its own before its first hourly
step, and has opened that writer at the start. Meanwhile one of eight ranks puts its part of every
hourly step that it can. Those steps are unfinished, so no spill or release can come, and only rank
0 can finish them. The grid is larger than the reserve. Memory holds a step of both streams, and
much more.
Cause: `Admission` in src/core/admission/admission.cpp (`RevokeFor`) takes room back for a stream's
oldest step only from steps with no put. Steps with puts give theirs back only in
`ShareOutShortfall`, which does not count a step that waits. So promises that are nearly all empty
outrank the one step that would let the model go on.
"""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of

RANKS, PART, GRID = 8, 2 * MIB, 64 * MIB


def test_empty_promises_block_late_ranks_stream(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8, "--flash", "512MiB").connect()
    grid = client.writer("grid")
    writers = [client.writer("hourly", rank) for rank in range(RANKS)]
    hourly = declaration(RANKS * PART, participants=RANKS, fill_timeout=600)

    for step in count() if trigger else range(2):
        put = partial(writers[1].put, step, filled(PART), hourly, start=(PART,), timeout=2)
        if refusal_of(put):
            break

    error = error_of(partial(grid.put, 0, filled(GRID), declaration(GRID), timeout=30))
    expect(error is None, f"the late rank waits for steps that only it can finish: {error!r}")
