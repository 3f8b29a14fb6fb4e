"""A put that waits for room excuses other ranks only if its own program waits for it."""

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import IncompleteError, NotYetError


def verdict(lab: Lab, *, held_up: bool, polls: bool) -> Exception | None:
    cluster = lab.up("--nodes", 3)
    client, limited = cluster.connect(), declaration(8, queue_limit=1)
    ranks = [client.writer("s", 0), cluster.connect().writer("s", 1)]
    diagnostics = client.writer("d")
    diagnostics.put(0, filled(8), limited)
    put = diagnostics.start_put(1, filled(8), limited, timeout=None) if held_up else None
    if put and polls:
        assert not put.done()
    halves = declaration(4, participants=2, fill_timeout=3)
    ranks[1].put(0, filled(1), halves, start=(2,), seal=False)
    return error_of(cluster.connect().reader("s", "g", timeout=8 if polls else 30).next)


def test_unawaited_put_hides_hung_rank(lab: Lab, trigger: bool) -> None:
    error = verdict(lab, held_up=trigger, polls=False)
    expect(isinstance(error, IncompleteError), error)


def test_polled_put_excuses_the_other_ranks(lab: Lab) -> None:
    error = verdict(lab, held_up=True, polls=True)
    expect(isinstance(error, NotYetError), error)


@open_bug("own_waiting_put_hides_hung_rank")
def test_own_waiting_put_hides_hung_rank(lab: Lab, trigger: bool) -> None:
    """Its client cannot tell a rank that has hung from one that is about to wait for the put."""
    cluster = lab.up("--nodes", 3)
    client, limited = cluster.connect(), declaration(8, queue_limit=1)
    fields, diagnostics = client.writer("s"), client.writer("d")
    diagnostics.put(0, filled(8), limited)
    put = diagnostics.start_put(1, filled(8), limited, timeout=None) if trigger else None
    fields.put(0, filled(4), declaration(8, fill_timeout=2), seal=False)
    error = error_of(cluster.connect().reader("s", "g", timeout=15).next)
    expect(isinstance(error, IncompleteError), (error, put))
