"""An old rank that opens its reader after a growth releases the backlog for its successor.

Promise: when a declared group grows, a rank that restarts gets the unfinished steps again
(docs/model.md).

Trigger: the model runs ahead, and declares the larger group before one rank of the old job has
started, or has been started again after a crash. In the control, that rank starts a moment earlier.
"""

from lab import Lab, declaration, expect, filled


def test_late_old_rank_releases_for_successor(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model = cluster.connect().writer("s")
    model.put(0, filled(4), declaration(4, consumers={"g": 2}))
    if trigger:
        model.put(1, filled(4), declaration(4, consumers={"g": 4}))
    old = cluster.connect().reader("s", "g", 1, ranks=2)
    last = old.next()
    if not trigger:
        model.put(1, filled(4), declaration(4, consumers={"g": 4}))
    assert last.number == 0
    last.release()
    old.close()

    # It has read the second half. Its successor's part is the second quarter.
    for rank in (1, 0, 2, 3):
        step = cluster.connect().reader("s", "g", rank, ranks=4).next()
        expect(step.number == 0, f"the new rank {rank} begins with step {step.number}")
        step.release()
