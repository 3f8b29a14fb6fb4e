"""A rewind to an announced checkpoint is exact, though the archive does not take that step."""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, wait_until
from lab.archives import opened


def test_archive_with_every_misses_checkpoints(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    arrays = [sluice.Array("sst", "float32", (4,))]

    def put(writer: sluice.Writer, hours: range) -> None:
        for hour in hours:
            attrs = {"sluice_checkpoint": int(hour % 12 == 11)} if trigger else {}
            step = sluice.Declaration(arrays, attrs=attrs)
            writer.put(hour, {"sst": np.full(4, hour, "float32")}, step)

    client.subscribe("ocean", "archive")
    archive = lab.spawn(SLUICE, "archive", "ocean", "--to", "days", "--every", 6, "--mean", 4)
    put(client.writer("ocean"), range(44))  # It crashes on its second evening.
    wait_until(lambda: not cluster.steps("ocean"), "the archive to catch up")
    cluster.sluice("rewind", "ocean", 36).must()
    with client.writer("ocean") as restarted:
        put(restarted, range(36, 48))
    code = archive.wait(60)

    days = opened("days")
    rows = list(
        zip(
            *(each.values.tolist() for each in (days.step, days.step_count, days.sst[:, 0])),
            strict=False,
        )
    )
    expect(
        rows == [(0, 4, 9.0), (24, 4, 33.0)],
        f"the archive exited with {code}, and its rows (first step, count, mean) are {rows}",
    )
