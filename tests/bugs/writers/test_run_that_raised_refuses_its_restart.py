"""A put from a second named run counts as a restart once the first has died."""

from lab import Lab, declaration, error_of, expect, filled

OLD_RANK = """
    with client.writer("s", 0, run="old") as writer:
        writer.put(0, filled(1), declaration(2, participants=2, fill_timeout=600))
        print()
        raise SystemExit(1)
"""


def test_run_that_raised_refuses_its_restart(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    assert lab.rank(OLD_RANK).wait() == 1

    ranks = [1] if trigger else [1, 0]
    new = [cluster.connect().writer("s", rank, run="new") for rank in ranks]
    halves = declaration(2, participants=2, fill_timeout=600)
    error = error_of(lambda: new[0].put(0, filled(1), halves, start=(1,)))
    expect(error is None, f"the first run has died, and its restart gets {error}")
