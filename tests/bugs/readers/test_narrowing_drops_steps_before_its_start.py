"""Narrowing `every` frees held steps from before the step at which the call says that the new terms
begin.

Trigger: a group with `every=2` and a backlog of steps 0 to 6 subscribes with `every=4`. The call
returns 8, yet steps 2 and 6 are freed unread. By the manual it should return 0.
Cause: src/core/rules/subscriptions.cpp (Changing) moves the start past any freed step, while
src/core/steps/groups.cpp (Deal) takes away unwanted steps whatever the start.
"""

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("narrowing_drops_steps_before_its_start")
def test_narrowing_drops_steps_before_its_start(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    client.subscribe("s", "maps", every=2 if trigger else 1)
    with client.writer("s") as model:
        for step in range(8):
            model.put(step, filled(8), declaration(8, consumers={}))
    held = cluster.steps()

    first = client.subscribe("s", "maps", every=4)
    due = [step for step in held if step < first or step % 4 == 0]
    expect(
        cluster.steps() == due,
        f"the new terms were to begin at step {first}, and of {held} only "
        f"{cluster.steps()} are left",
    )
