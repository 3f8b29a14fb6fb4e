from lab import Lab, expect, open_bug
from lab.starved_hosts import run_mesh


@open_bug("starved_host_fetches_its_gets_twice")
def test_starved_host_fetches_its_gets_twice(lab: Lab, trigger: bool) -> None:
    """With no fault, a host receives what its readers ask for about once.

    No numbered promise says so, but the goals for a whole step need it (where-the-time-goes.md).
    The host should receive 1.03 times those bytes, as it does with a core to itself. When its ranks
    share the core with busy programs, it receives 1.3 to 1.7 times as many.

    `Line::Ticket::Look` in transfer/combining/line.cpp takes a carrier for silent after 80 ms of
    wall time, though it only waits for the core. The first rider takes the load over and fetches it
    again. If that one is late too, each rider fetches its share a third time. The rule: time in
    which the awaited thread is runnable is not silence.
    """
    counts = run_mesh(lab, busy=2 if trigger else 0, nice=15 if trigger else 0, steps=5)
    expect(counts.times_their_bytes < 1.15, counts)
