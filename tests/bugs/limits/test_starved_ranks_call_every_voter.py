from lab import Lab, expect
from lab.starved_hosts import RANKS, run_mesh


def test_starved_ranks_call_every_voter(lab: Lab, trigger: bool) -> None:
    """With no fault, a rank needs one control connection, however long it waits for a core."""
    counts = run_mesh(lab, busy=8 if trigger else 0, nice=15 if trigger else 0, steps=2)
    expect(counts.control_connections < 1.5 * RANKS, counts)
