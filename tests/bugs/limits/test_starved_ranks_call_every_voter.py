from lab import Lab, expect, open_bug
from lab.starved_hosts import RANKS, run_mesh


@open_bug("starved_ranks_call_every_voter", by_chance=True)
def test_starved_ranks_call_every_voter(lab: Lab, trigger: bool) -> None:
    """With no fault, a rank needs one control connection.

    No numbered promise says so, but journal/jammed-hosts.md aims at it. The host's 120 ranks should
    open about 130. When they share their core with busy programs, they open hundreds more.

    `Driver::KeepLeases` in client/driver.cpp takes a thread that has waited half a second for the
    core for one that is held up in a turn. `RenewWhile` then makes a loop, polls it every 20 ms,
    and dials every voter, for each such rank. The rule: a sign of life must not cost more when the
    host has less. The keeper could leave word with the host's voice instead.
    """
    counts = run_mesh(lab, busy=8 if trigger else 0, nice=15 if trigger else 0, steps=2)
    expect(counts.control_connections < 1.5 * RANKS, counts)
