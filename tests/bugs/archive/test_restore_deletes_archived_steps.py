"""Restoring an older backup removes no archived step."""

from lab import Lab, expect, wait_until
from lab.archives import archive, start_archive, steps_in
from lab.models import put

GROUPS = {"archive": 1, "analysis": 1}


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
