"""`sluice subscribe --every` deletes no step that waits for a subscriber."""

import numpy as np

import sluice
from lab import Lab, expect


def test_first_thin_subscriber_frees_unread_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    layout = sluice.Declaration([sluice.Array("temp", "float32", (4,))])
    with cluster.connect().writer("ocean") as model:
        for step in range(24):
            model.put(step, {"temp": np.full(4, step, "float32")}, layout)

    if trigger:
        cluster.sluice("subscribe", "ocean", "maps", "--every", 6)
    left = cluster.steps("ocean")
    archived = cluster.sluice("archive", "ocean", "--to", "days", "--mean", 24)

    expect(
        left == list(range(24)),
        f"nobody has read a step, but only {left} are left; the archive then exited with "
        f"{archived.code}, after saying {archived.text!r}",
    )
