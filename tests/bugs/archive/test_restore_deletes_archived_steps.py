"""After a reboot, `import --restore` of an older export makes the archive delete its only copy of
the later steps.

Trigger: the manual's own recovery. Analysis lags, so steps 0 to 3 are exported as a backup. The
model goes on to step 7, and the archive saves and releases all eight. The hosts reboot, the
operator restores the backup, and the model goes on from its checkpoint at step 8. The import
rewinds to 0, so the archive removes steps 0 to 7 and gets only 0 to 3 again. All exit with 0. With
no restore, the archive would have kept all eight.
Cause: src/archive/restore.cpp (Discarded) looks only at live and freed steps. Those that a salvage
has dropped are neither, although groups have read and released them. The check is meant to prevent
just this (see the comment at :35).
"""

from lab import Lab, expect, open_bug, wait_until
from lab.archives import archive, start_archive, steps_in
from lab.models import put

GROUPS = {"archive": 1, "analysis": 1}


@open_bug("restore_deletes_archived_steps")
def test_restore_deletes_archived_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    archiver = start_archive(lab)
    writer = cluster.connect().writer("s")
    put(writer, *range(4), consumers=GROUPS)
    cluster.sluice("export", "--to", "saved").must()
    put(writer, *range(4, 8), consumers=GROUPS)
    wait_until(lambda: steps_in() == list(range(8)), "the archive to have every step")
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()
    archiver.kill()
    cluster.reboot(0, 1, 2)

    cluster.sluice("import", "--from", "saved", "--restore")
    cluster.sluice("rewind", "s", 8).must()
    with cluster.connect().writer("s") as writer:
        put(writer, 8, 9, consumers=GROUPS)
    if (code := archive(cluster).code) == 6:
        cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
        code = archive(cluster).code

    kept = steps_in()
    expect(kept[:8] == list(range(8)), f"the archive exits with {code}, and has only steps {kept}")
