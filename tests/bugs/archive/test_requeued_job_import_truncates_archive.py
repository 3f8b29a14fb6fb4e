"""A step of an old export replaces no archived step, even with `--replace`."""

import subprocess

import numpy as np

import sluice
from lab import SLUICE, Lab, LocalCluster, expect, wait_until
from lab.archives import opened

LAYOUT = sluice.Declaration([sluice.Array("sst", "float32", (4,))], consumers={"archive": 1})


def model(cluster: LocalCluster, job: int, steps: range) -> sluice.Writer:
    writer = cluster.connect().writer("ocean")
    for step in steps:
        writer.put(step, {"sst": np.full(4, 100 * job + step, "float32")}, LAYOUT)
    return writer


def test_requeued_job_import_truncates_archive(lab: Lab, trigger: bool) -> None:
    def archive(*options: str) -> "subprocess.Popen[bytes]":
        return lab.spawn(SLUICE, "archive", "ocean", "--to", "hours", *options)

    def stop_when_idle(cluster: LocalCluster, process: "subprocess.Popen[bytes]") -> None:
        wait_until(lambda: not cluster.steps("ocean"), "the archive to catch up")
        process.terminate()
        process.wait()

    first = lab.up(name="job-1")  # Its checkpoint is after step 3.
    model(first, 1, range(5)).detach()
    stop_when_idle(first, archive())
    model(first, 1, range(5, 6)).detach()  # At the time limit the archive is one step behind.
    first.sluice("export", "--to", "saved-1").must()

    second = lab.up(name="job-2")  # Its checkpoint is after step 19.
    second.sluice("import", "--from", "saved-1", "--keep-open").must()
    second.sluice("rewind", "ocean", 4).must()
    model(second, 2, range(4, 22)).detach()
    stop_when_idle(second, archive("--replace"))
    if not trigger:
        second.sluice("export", "--to", "saved-2").must()

    third = lab.up(name="job-2-requeued")
    imported = third.sluice("import", "--from", "saved-1" if trigger else "saved-2", "--keep-open")
    third.sluice("rewind", "ocean", 20).must()
    model(third, 3, range(20, 24)).close()
    code = archive("--replace").wait(60)

    hours = opened("hours")
    have = dict(zip(hours.step.values.tolist(), hours.sst.values[:, 0].tolist(), strict=True))
    wrong = {n: have.get(n) for n in range(4, 20) if have.get(n) != 200 + n}
    expect(
        not wrong,
        f"the import exited with {imported.code} and the archive with {code}, and "
        f"steps from before "
        f"the checkpoint are now missing or stale: {wrong}",
    )
