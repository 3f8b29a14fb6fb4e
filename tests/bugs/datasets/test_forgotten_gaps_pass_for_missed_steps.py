"""An archive of every Nth step that comes back after many unevenly numbered ones."""

import numpy as np
import zarr

import sluice
from lab import Lab, expect

EVERY = 1000


def test_forgotten_gaps_pass_for_missed_steps(lab: Lab, trigger: bool) -> None:
    """An archive says that it has missed steps only if it may have.

    A model numbers its steps unevenly, and an archive with --every is down for 11,000 of them. The
    stream's record then counts the numbers in its oldest gaps as freed.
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
