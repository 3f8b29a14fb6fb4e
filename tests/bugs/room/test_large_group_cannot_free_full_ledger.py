"""A group of thousands of ranks cannot subscribe behind the steps that wait for it.

Trigger: thousands of tiny steps have filled the ledger, and all that it may borrow.
Cause: each step has a bit for each of the group's ranks from the subscription on, and
`MakeRoomForSubscription` lets those pass the budget by only half of the ledger's own share.
"""

from functools import partial
from itertools import count

from lab import Lab, declaration, error_of, expect, filled, open_bug, refusal_of


@open_bug("large_group_cannot_free_full_ledger")
def test_large_group_cannot_free_full_ledger(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--memory", "64MiB")
    cluster.start_all()
    client = cluster.connect()
    model = client.writer("s")
    for step in count():
        if refusal_of(
            partial(model.put, step, filled(8), declaration(8, consumers={}), timeout=10)
        ):
            break
    error = error_of(partial(client.subscribe, "s", "g", 8192 if trigger else 512, timeout=10))
    expect(error is None, error)
