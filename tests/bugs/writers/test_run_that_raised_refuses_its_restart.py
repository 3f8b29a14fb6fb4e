"""A put from a second named run counts as a restart once the first has died."""

from lab import Lab, declaration, error_of, expect, filled

OLD_RANK = """
    with client.writer("s", 0, run="old") as writer:
        writer.put(0, filled(1), declaration(2, participants=2, fill_timeout=600))
        print()
        raise SystemExit(1)
"""


def test_run_that_raised_refuses_its_restart(lab: Lab) -> None:
    cluster = lab.up()
    assert lab.rank(OLD_RANK).wait() == 1

    halves = declaration(2, participants=2, fill_timeout=600)
    rest = cluster.connect().writer("s", 1, run="new").start_put(0, filled(1), halves, start=(1,))
    cluster.connect().writer("s", 0, run="new").put(0, filled(1), halves)
    error = error_of(rest.wait)
    expect(error is None, f"the first run has died, and its restart gets {error}")
