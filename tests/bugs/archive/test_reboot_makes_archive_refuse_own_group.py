"""A reboot does not make an unread group look like another program's."""

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


def test_reboot_makes_archive_refuse_own_group(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "daily").must()
    if trigger:
        cluster.reboot(0, 1, 2)
    with cluster.connect().writer("s") as writer:
        put(writer, 0, 1, consumers={})
    ended = archive(cluster, "--group", "daily")
    expect(ended.code == 0 and steps_in() == [0, 1], str(ended))
