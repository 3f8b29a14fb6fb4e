from lab import Lab, expect
from lab.starved_hosts import run_mesh


def test_starved_host_fetches_its_gets_twice(lab: Lab, trigger: bool) -> None:
    """With no fault, a host that is short of CPU receives its readers' bytes about once."""
    counts = run_mesh(lab, busy=2 if trigger else 0, nice=15 if trigger else 0, steps=5)
    expect(counts.times_their_bytes < 1.15, counts)
