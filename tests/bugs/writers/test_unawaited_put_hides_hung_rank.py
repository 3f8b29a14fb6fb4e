"""A put that waits for room excuses other ranks only if its own program waits for it."""

from concurrent.futures import ThreadPoolExecutor, wait

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError, NotYetError


def verdict(lab: Lab, *, held_up: bool, polls: bool) -> Exception | None:
    cluster = lab.up("--nodes", 3)
    client, limited = cluster.connect(), declaration(8, queue_limit=1)
    ranks = [client.writer("s", 0), cluster.connect().writer("s", 1)]
    diagnostics = client.writer("d")
    diagnostics.put(0, filled(8), limited)
    put = diagnostics.start_put(1, filled(8), limited, timeout=None) if held_up else None
    halves = declaration(4, participants=2, fill_timeout=3)
    ranks[1].put(0, filled(1), halves, start=(2,), seal=False)
    reader = cluster.connect().reader("s", "g", timeout=8 if polls else 30)
    with ThreadPoolExecutor() as pool:
        told = pool.submit(error_of, reader.next)
        while put and polls and not told.done():
            assert not put.done()
            wait([told], timeout=1)
        return told.result()


def test_unawaited_put_hides_hung_rank(lab: Lab, trigger: bool) -> None:
    error = verdict(lab, held_up=trigger, polls=False)
    expect(isinstance(error, IncompleteError), error)


def test_polled_put_excuses_the_other_ranks(lab: Lab) -> None:
    error = verdict(lab, held_up=True, polls=True)
    expect(isinstance(error, NotYetError), error)


def expect_report(lab: Lab, *, held_up: bool, begins: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client, limited = cluster.connect(), declaration(8, queue_limit=1)
    fields, diagnostics = client.writer("s"), client.writer("d")
    diagnostics.put(0, filled(8), limited)
    put = diagnostics.start_put(1, filled(8), limited, timeout=None) if held_up else None
    if begins:
        fields.put(0, filled(4), declaration(8, fill_timeout=2), seal=False)
    else:
        other = cluster.connect().writer("s", 1)
        other.put(0, filled(4), declaration(8, participants=2, fill_timeout=2), start=(4,))
    error = error_of(cluster.connect().reader("s", "g", timeout=30).next)
    expect(isinstance(error, IncompleteError), (error, put))


def test_own_waiting_put_hides_hung_rank(lab: Lab, trigger: bool) -> None:
    expect_report(lab, held_up=trigger, begins=True)


def test_waiting_put_hides_rank_that_never_begins(lab: Lab, trigger: bool) -> None:
    expect_report(lab, held_up=trigger, begins=False)


def test_a_wait_for_input_excuses_the_ranks_whose_puts_wait(lab: Lab) -> None:
    """That input may need those puts, and rank 1 may be waiting for rank 0 to pass it on."""
    cluster = lab.up("--nodes", 3)
    clients, limited = [cluster.connect(), cluster.connect()], declaration(8, queue_limit=1)
    ranks = [client.writer("s", rank) for rank, client in enumerate(clients)]
    fluxes = [client.writer(f"flux{rank}") for rank, client in enumerate(clients)]
    for flux in fluxes:
        flux.put(0, filled(8), limited)
    puts = [flux.start_put(1, filled(8), limited, timeout=None) for flux in fluxes]
    with ThreadPoolExecutor() as pool:
        pool.submit(clients[0].reader("wind", "g", timeout=300).next)
        ranks[1].put(0, filled(1), declaration(4, participants=2, fill_timeout=5), seal=False)
        error = error_of(cluster.connect().reader("s", "g", timeout=10).next)
        clients[0].writer("wind").put(0, filled(8), limited)
    expect(isinstance(error, NotYetError), (error, puts))
