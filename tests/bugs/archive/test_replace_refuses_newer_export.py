"""With `--replace`, an archive takes the steps of a job that went on from an earlier checkpoint.

Trigger: that job's archive never ran, so the steps come by an import in the job after it.
Cause: nothing shows which is the newer, unless the export continues the archived stream.
"""

import pytest

from lab import Lab, LocalCluster, expect, open_bug
from lab.archives import archive, opened
from lab.models import put
from lab.scripted import reboot

WANTED = [0, 1, 102, 103, 104]


def third_job(lab: Lab, *, second_archives: bool) -> LocalCluster:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(4))
    archive(first).must()
    first.kill()

    second = lab.up("--nodes", 3, name="second")
    with second.connect().writer("s") as model:
        put(model, 2, 3, 4, plus=100)
    if second_archives:
        archive(second, "--replace").must()
    second.sluice("export", "--to", "saved").must()
    second.kill()

    third = lab.up("--nodes", 3, name="third")
    third.sluice("import", "--from", "saved").must()
    return third


def values() -> list[float]:
    return [*opened().a.values[:, 0]]


@open_bug("replace_refuses_newer_export")
def test_replace_refuses_newer_export(lab: Lab, trigger: bool) -> None:
    ended = archive(third_job(lab, second_archives=not trigger), "--replace")
    expect(ended.code == 0 and values() == WANTED, ended)


def test_refusal_of_a_newer_export_says_what_to_do(lab: Lab) -> None:
    cluster = third_job(lab, second_archives=False)
    refused = archive(cluster, "--replace")
    assert "rewind the stream to it, import with --restore, and give --replace" in refused.err
    assert (values(), cluster.steps()) == ([0, 1, 2, 3], [2, 3, 4])

    cluster.sluice("rewind", "s", 2).must()
    cluster.sluice("import", "--from", "saved", "--restore").must()
    ended = archive(cluster, "--replace")
    expect(ended.code == 0 and values() == WANTED, f"{ended}, and the store has {values()}")


def next_job(lab: Lab, last: LocalCluster, name: str) -> LocalCluster:
    last.sluice("export", "s", "--to", f"for-{name}").must()
    last.kill()
    cluster = lab.up("--nodes", 3, name=name)
    cluster.sluice("import", "--from", f"for-{name}").must()
    return cluster


@pytest.mark.parametrize("moves", [1, 2])
def test_replace_takes_an_export_that_continues_the_archived_stream(lab: Lab, moves: int) -> None:
    """No rewind tells the archive of the new steps: they follow a restore from an older backup."""
    cluster = lab.up("--nodes", 3, name="first")
    both = {"archive": 1, "slow": 1}
    with cluster.connect().writer("s") as model:
        put(model, 0, 1, consumers=both)
        cluster.sluice("export", "--to", "backup").must()
        put(model, 2, 3, consumers=both)
    archive(cluster).must()
    reboot(cluster)
    assert cluster.sluice("import", "--from", "backup", "--restore").code == 6
    with cluster.connect().writer("s") as model:
        put(model, 2, 3, 4, plus=100)
    for move in range(moves):
        cluster = next_job(lab, cluster, f"job-{move}")

    assert (archive(cluster).code, values()) == (1, [0, 1, 2, 3])
    ended = archive(cluster, "--replace")
    expect(ended.code == 0 and values() == WANTED, f"{ended}, and the store has {values()}")


def test_replace_refuses_an_export_from_beside_the_archived_job(lab: Lab) -> None:
    """Two jobs have imported one export, and the one that was never archived is the older."""
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, 0, 1)
    archive(first).must()
    older = next_job(lab, first, "older")
    with older.connect().writer("s") as model:
        put(model, 2, 3)
    older.sluice("export", "--to", "stale").must()
    newer = lab.up("--nodes", 3, name="newer")
    newer.sluice("import", "--from", "for-older").must()
    with newer.connect().writer("s") as model:
        put(model, 2, 3, 4, plus=100)
    archive(newer).must()

    last = lab.up("--nodes", 3, name="last")
    last.sluice("import", "--from", "stale").must()
    ended = archive(last, "--replace")
    expect(ended.code == 1 and values() == WANTED, f"{ended}, and the store has {values()}")
