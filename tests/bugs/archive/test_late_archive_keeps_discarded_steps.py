"""With `--replace`, old steps go from the new job's first on, though the archive starts late."""

import numpy as np

import sluice
from lab import SLUICE, Lab, LocalCluster, expect, wait_until
from lab.archives import opened

LAYOUT = sluice.Declaration([sluice.Array("sst", "float32", (4,))], consumers={"analysis": 1})
ARCHIVE = ["archive", "ocean", "--to", "days", "--mean", 24]


def model(cluster: LocalCluster, hours: range, value: float) -> sluice.Writer:
    """The analysis keeps up with it."""
    client = cluster.connect()
    writer, analysis = client.writer("ocean"), client.reader("ocean", "analysis")
    for hour in hours:
        writer.put(hour, {"sst": np.full(4, value, "float32")}, LAYOUT)
        analysis.next().release()
    return writer


def test_late_archive_keeps_discarded_steps(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    first.sluice("subscribe", "ocean", "archive").must()
    archive = lab.spawn(SLUICE, *ARCHIVE)
    model(first, range(12), 10).detach()  # Here is its checkpoint.
    model(first, range(12, 20), 1000).detach()  # It blows up.
    wait_until(lambda: not first.steps("ocean"), "the archive to catch up")
    archive.kill()
    archive.wait()

    second = lab.up(name="job-2")
    second.sluice("rewind", "ocean", 12).must()
    if trigger:
        model(second, range(12, 14), 10).detach()
    second.sluice(
        "subscribe", "ocean", "archive", "--from-oldest"
    ).must()  # As the archive does when it starts.
    model(second, range(14 if trigger else 12, 24), 10).close()
    second.sluice(*ARCHIVE, "--replace", "--accept-missed-before", 14).must()

    days = opened("days")
    got = days.sst.values.tolist(), days.step_count.item()
    expect(got == ([[10] * 4], 22 if trigger else 24), f"the day's mean and count are {got}")
