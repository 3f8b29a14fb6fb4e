"""Killed nodes keep the steps in their memory, also in containers that get a new boot id."""

import uuid

from lab import THREE, Lab, expect, open_bug, run


@open_bug("new_boot_id_counts_as_reboot")
def test_new_boot_id_counts_as_reboot(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    cluster.kill(*THREE)
    if trigger:
        boot_id = lab.folder / "boot_id"
        boot_id.write_text(f"{uuid.uuid4()}\n")
        run("mount", "--bind", boot_id, "/proc/sys/kernel/random/boot_id").must()
    for node in THREE:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    got = cluster.get(0)
    expect(got.out == b"kept", got)
