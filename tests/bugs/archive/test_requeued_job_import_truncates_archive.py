"""A requeued job imports its predecessor's export again, and one long-discarded step in it makes
`archive --replace` delete every later step.

Trigger: the chain of docs/slurm.md, with an archive. Job 1 exports a step from after its
checkpoint. Job 2 imports, rewinds to the checkpoint (which needs --replace), goes on, and loses its
allocation. Slurm requeues it with the same argument, or the user follows docs/restarting.md
("Import what the last job exported"). It has found a later checkpoint, so --replace is given as
docs/archive.md allows. The archive takes job 1's step for the model's restart, removes all that job
2 archived from there on, keeps the discarded values, and exits with 0. Without --replace it stops,
and its message advises --replace. The model never puts those steps again.
Cause: `LeadingPart` in src/archive/series/follow.cpp (MakePlaceFor) lets any step with another
fingerprint replace, even an imported one of an earlier attempt than the log has already seen, and
below the step that the new model was rewound to.
"""

import subprocess

import numpy as np

import sluice
from lab import SLUICE, Lab, LocalCluster, expect, open_bug, wait_until
from lab.archives import opened

LAYOUT = sluice.Declaration([sluice.Array("sst", "float32", (4,))], consumers={"archive": 1})


def model(cluster: LocalCluster, job: int, steps: range) -> sluice.Writer:
    writer = cluster.connect().writer("ocean")
    for step in steps:
        writer.put(step, {"sst": np.full(4, 100 * job + step, "float32")}, LAYOUT)
    return writer


@open_bug("requeued_job_import_truncates_archive", "old_export_replaces_newer_rows")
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
