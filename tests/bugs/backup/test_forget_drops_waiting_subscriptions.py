"""`sluice forget` keeps the subscriptions of streams that have not begun."""

from lab import Lab, declaration, error_of, expect, filled

MEMBERS = 600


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
