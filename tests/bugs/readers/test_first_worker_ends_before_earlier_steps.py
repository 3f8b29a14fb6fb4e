"""Workers of a stream that is put out of order end cleanly although its first steps were never
handed to any of them.

Trigger: steps name no consumers, and tasks put them as they finish. Task 2 finishes first, and then
the first worker starts. Steps 0 and 1 come later. The workers do 2 and 3, and get `end_of_stream`.
No call of theirs says that the group began at 2. By the code, a new subscription of that group with
`from_oldest` or `first_step=0` succeeds, and changes nothing.
Cause: src/core/rules/subscriptions.cpp (`Joining`) fixes `first` at the lowest step that exists at
that moment, and src/core/steps/groups.cpp (`Wants`) refuses lower ones, even those that are
declared later and wait for a subscriber. The same cause as subscriber_begins_past_aborted_step.
"""

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("first_worker_ends_before_earlier_steps")
def test_first_worker_ends_before_earlier_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    layout = declaration(100, consumers={})
    first, *rest = [2, 0, 1, 3] if trigger else [0, 2, 1, 3]
    with client.writer("s") as tasks:
        tasks.put(first, filled(100), layout)
        worker = client.worker("s", "plots", timeout=10)
        for step in rest:
            tasks.put(step, filled(100), layout)
    done = []
    for taken in worker:
        done.append(taken.number)
        taken.release()
    expect(
        done == [0, 1, 2, 3],
        f"the worker ended cleanly after {done}, while {cluster.steps()} wait for a subscriber",
    )
