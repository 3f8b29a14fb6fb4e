"""An archive of every Nth step that comes back after many unevenly numbered ones."""

import numpy as np
import zarr

import sluice
from lab import Lab, expect, open_bug

EVERY = 1000


@open_bug("forgotten_gaps_pass_for_missed_steps")
def test_forgotten_gaps_pass_for_missed_steps(lab: Lab, trigger: bool) -> None:
    """An archive says that it has missed steps only if it has.

    A model numbers its steps unevenly, as by an adaptive time step. An archive with --every is down
    for 11,000 of them, and the cluster keeps all that are due to it. It then saves every one, and
    should exit with 0. It says "has missed some of its steps" of numbers that were never put, and
    exits with 1. After 6,000 steps all is well. An archive of every step does likewise if over
    4,096 were aborted while it was down, and a dataset then refuses to join it.

    Cause: core/streams/history.cpp, ForgetOldestGaps, counts the numbers in old gaps as freed, and
    raises `known_from`. src/archive/series/feed.cpp, Feed::TellOfMissed, takes each such number for
    a step that was offered (StreamView::FirstOfferedFrom), and does not look at `known_from`.

    Rule: below `known_from`, the record of freed steps shows nothing. A group that was subscribed
    throughout, and whose steps nobody else released, has missed none there.
    """
    cluster = lab.up("--memory", "128MiB")
    declared = sluice.Declaration([sluice.Array("u", "int64", (4,))], consumers={"maps": 1})
    steps = np.cumsum(np.random.default_rng(0).integers(2, 9, 11_000 if trigger else 6_000))
    archive = ["archive", "--to", "out", "--every", EVERY, "s"]
    with cluster.connect() as client:
        client.subscribe("s", "archive", every=EVERY)
        with client.writer("s") as writer:
            writer.put(0, {"u": np.zeros(4, "int64")}, declared)
        cluster.sluice(*archive).must()
        client.retire("s", "maps")  # It stands for a group that releases each step at once.
        with client.writer("s") as writer:
            for step in steps.tolist():
                writer.put(step, {"u": np.full(4, step)}, declared)

    again = cluster.sluice(*archive)
    assert zarr.open("out", "r")["step"][:].tolist() == [0, *steps[steps % EVERY == 0]]
    expect(again.code == 0, again.err)
