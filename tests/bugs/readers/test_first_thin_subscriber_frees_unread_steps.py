"""Subscribing a monitor deletes acknowledged steps that nobody has read, with no word, and the
archive that starts next exits with 0.

Trigger: a model that names no consumers has begun, and its readers start in the wrong order. The
user follows docs/recipes.md from the top: "Add analysis" (every=6) comes before "Write daily
means". `--max-lag 1`, which the manual offers as the way to watch without risk, and `--arrays` with
a mistyped name do the same; the last deletes every step. Only docs/subscriptions.md warns of it.
Cause: src/core/steps/groups.cpp (NobodyAnswersFor) counts a subscription as answering for steps
that it does not take or may skip, and Joining (src/core/rules/subscriptions.cpp) begins it at the
oldest waiting step by default.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug(
    "first_thin_subscriber_frees_unread_steps",
    "first_monitor_frees_waiting_steps",
    "thin_archive_frees_waiting_steps",
)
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
