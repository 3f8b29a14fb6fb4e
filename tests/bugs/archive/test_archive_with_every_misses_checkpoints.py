"""An archive with --every and --mean keeps no restart point at an announced checkpoint, so a rewind
to it drops good steps from the mean.

Trigger: `--every 6 --mean 4` (daily means of six-hourly values), a model that gives
`sluice_checkpoint` as docs/archive.md and examples/archive/hours.py do, and one restart from noon.
The step before a checkpoint (11, 23, 35) is not a multiple of 6. The day's mean is then that of the
afternoon alone, the morning's steps are gone for good, the row is labelled 36 for 24, and the
archive exits with 0. It prints a line that blames --restart-points, which cannot help. Without the
attribute the result is exact.
Cause: src/archive/series/store.cpp (Plan) reads the attribute only from steps that it archives, and
Feed::Join subscribes with `every`, so it sees only zeros and concludes that no step precedes a
checkpoint.
"""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, open_bug, wait_until
from lab.archives import opened


@open_bug("archive_with_every_misses_checkpoints", "checkpoint_on_untaken_step_loses_period")
def test_archive_with_every_misses_checkpoints(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    arrays = [sluice.Array("sst", "float32", (4,))]

    def put(writer: sluice.Writer, hours: range) -> None:
        for hour in hours:
            attrs = {"sluice_checkpoint": int(hour % 12 == 11)} if trigger else {}
            step = sluice.Declaration(arrays, attrs=attrs)
            writer.put(hour, {"sst": np.full(4, hour, "float32")}, step)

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
