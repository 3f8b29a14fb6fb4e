"""Streams whose steps do not all have the same ranks."""

from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("step_of_fewer_ranks_aborts_late_rank")
def test_step_of_fewer_ranks_aborts_late_rank(lab: Lab) -> None:
    """A step with no consumers is aborted only once a rank that it lacks has gone on.

    `IsPassedOver` takes any later complete step as proof of that, even one that the late rank has
    no part in.
    """
    cluster = lab.up()
    both = declaration(2, participants=2, consumers={}, keep_newest=True, fill_timeout=1)
    alone = declaration(2, consumers={}, keep_newest=True, fill_timeout=1)
    early, late = (cluster.connect().writer("s", rank) for rank in range(2))
    early.put(0, filled(1), both, start=(0,))
    early.put(1, filled(2), alone)
    cluster.await_status(lambda now: all(step["state"] != "filling" for step in now["buffers"]))
    cluster.reaches(lambda now: len(now["buffers"]) == 1, 3)
    refused = error_of(lambda: late.put(0, filled(1), both, start=(1,)))
    expect(refused is None, refused)
