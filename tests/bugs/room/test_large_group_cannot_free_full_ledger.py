"""A group of thousands of ranks subscribes behind waiting steps that have filled the ledger."""

from functools import partial
from itertools import count

from lab import Lab, declaration, error_of, expect, filled, refusal_of


def test_large_group_cannot_free_full_ledger(lab: Lab) -> None:
    cluster = lab.nodes(3, "--memory", "64MiB")
    cluster.start_all()
    client = cluster.connect()
    model = client.writer("s")
    for step in count():
        if refusal_of(
            partial(model.put, step, filled(8), declaration(8, consumers={}), timeout=10)
        ):
            break
    error = error_of(partial(client.subscribe, "s", "g", 8192, timeout=10))
    expect(error is None, error)
