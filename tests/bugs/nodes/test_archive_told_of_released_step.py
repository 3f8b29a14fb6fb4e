"""After a reboot, an archive that has every step of a closed stream exits with 6, "lost from step
0".

The steps that were lost were waiting only for another group. The archive had released them all.

Cause: `SalvageRecord` in src/core/streams/doubt.cpp notes one first step in doubt for all groups,
and `NoteUnknownProgress` forgets how far each had come, though the disks had those releases.

Rule: a group is told from the first step that it had not released, and not at all if there is none.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, steps_in
from lab.models import put
from lab.scripted import reboot


@open_bug("archive_told_of_released_step")
def test_archive_told_of_released_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client:
        client.subscribe("s", "archive")
        if trigger:
            client.subscribe("s", "slow")
        with client.writer("s") as model:
            put(model, *range(8), consumers={})
    archive(cluster).must()
    reboot(cluster)
    again = archive(cluster)
    assert steps_in() == list(range(8))
    expect(again.code == 0, again)
