"""A second archive of one group is refused, and frees none of the first one's steps."""

import signal

import numpy as np

import sluice
from lab import SLUICE, Lab, eventually, expect, wait_until
from lab.archives import opened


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
