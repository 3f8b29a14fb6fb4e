"""Two archives that were both left in the default group release each other's steps, so each folder
lacks some, and both exit with 0.

Trigger: `sluice archive ocean --to hours` from docs/archive.md beside `sluice archive ocean --to
days --mean 24` from docs/recipes.md, which has no --group. With no pause at all, 4 of 96 hours were
missing. The pause here only makes it certain. Nothing is printed for a plain archive, and the steps
are freed. Variants: a second archive with --every changes the first one's terms; a restart with a
mistyped --to takes steps that the true folder then lacks, again in silence.
Cause: src/archive/series/feed.cpp (Join) takes any group as its own, and `LeadingPart` in
follow.cpp (Meet) never asks whether the steps between its log's last and the next one were released
by someone else. The lock covers only the folder.
"""

import signal

import numpy as np

import sluice
from lab import SLUICE, Lab, eventually, expect, open_bug, wait_until
from lab.archives import opened


@open_bug("two_archives_of_one_group_split_steps", "two_archives_release_each_others_steps")
def test_two_archives_of_one_group_split_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    layout = sluice.Declaration([sluice.Array("sst", "float32", (4,))])
    group = [] if trigger else ["--group", "daily"]
    if group:
        cluster.sluice("subscribe", "ocean", "daily").must()

    with client.writer("ocean") as model:

        def put(*steps: int) -> None:
            for step in steps:
                model.put(step, {"sst": np.full(4, step, "float32")}, layout)

        def waits_for(name: str) -> bool:
            return any(each.name == name for b in client.status().buffers for each in b.lagging)

        hours = lab.spawn(SLUICE, "archive", "ocean", "--to", "hours")
        put(0)
        wait_until(
            lambda: (lab.folder / "hours/sst").exists() and not waits_for("archive"), "hour 0"
        )
        hours.send_signal(signal.SIGSTOP)  # It is the slower of the two for a moment.
        days = lab.spawn(SLUICE, "archive", "ocean", "--to", "days", "--mean", 4, *group)
        put(1, 2, 3)
        second = "archive" if trigger else "daily"
        eventually(lambda: days.poll() is not None or not waits_for(second), 20)
        hours.send_signal(signal.SIGCONT)
        put(4, 5, 6, 7)

    days.wait(60)
    code = hours.wait(60)
    have = opened("hours").step.values.tolist()
    expect(
        have == list(range(8)) or (code != 0 and set(range(8)) <= {*have, *cluster.steps("ocean")}),
        f"the archive of hours exited with {code} and has only steps {have}; the "
        f"cluster has freed the others",
    )
