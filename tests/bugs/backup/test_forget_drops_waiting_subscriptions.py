"""`sluice forget` deletes the subscriptions of streams that have not begun yet, so their steps are
later freed unread.

Trigger: a job subscribes its analysis to each member of a large ensemble before the models start,
as docs/subscriptions.md advises, and somebody runs `forget`, as the manual advises after a loss,
before an import, or when names run out. Of 600 such streams, on nodes of 64 MiB, 359 lost their
subscription, seconds after it was made. Nobody is told, and `forget` names nothing.
Cause: `Stream` in src/core/records/stream.h calls a stream finished whenever it has no step and no
live writer, so one that has not begun goes dormant, and `Apply` in src/core/budget/dormancy.cpp
forgets all that are dormant.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug

MEMBERS = 600


@open_bug("forget_drops_waiting_subscriptions")
def test_forget_drops_waiting_subscriptions(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    for member in range(MEMBERS):
        assert client.subscribe(f"member-{member}", "plots") == 0
    if trigger:
        cluster.sluice("forget")

    with client.writer("member-0") as model:
        model.put(0, filled(10), declaration(10))
    client.reader("member-0", "g").next().release()
    error = error_of(lambda: client.reader("member-0", "plots", timeout=10).open(0).release())
    expect(error is None, f"the subscriber does not get step 0: {error!r}")
