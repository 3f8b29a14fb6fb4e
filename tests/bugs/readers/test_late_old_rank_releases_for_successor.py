"""An old rank that opens its reader after a growth releases the backlog for its successor.

Promise: when a declared group grows, a rank that restarts gets the unfinished steps again
(docs/model.md). The old job stops before it reaches a step that declares the larger group, as the
manual asks.

Trigger: the model runs ahead, and declares the larger group before one rank of the old job has
started, or has been started again after a crash. In the control, that rank starts a moment earlier.

Cause: `NoteRestarted` in src/core/steps/group_ranks.cpp takes any new reader for one of the larger
job, so its releases are not set aside, and the real successor's start voids none of them.
"""

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("late_old_rank_releases_for_successor")
def test_late_old_rank_releases_for_successor(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model = cluster.connect().writer("s")
    model.put(0, filled(4), declaration(4, consumers={"g": 2}))
    if trigger:
        model.put(1, filled(4), declaration(4, consumers={"g": 4}))
    old = cluster.connect().reader("s", "g", 1)
    last = old.next()
    if not trigger:
        model.put(1, filled(4), declaration(4, consumers={"g": 4}))
    assert last.number == 0
    last.release()
    old.close()

    # It has read the second half. Its successor's part is the second quarter.
    for rank in (1, 0, 2, 3):
        step = cluster.connect().reader("s", "g", rank).next()
        expect(step.number == 0, f"the new rank {rank} begins with step {step.number}")
        step.release()
