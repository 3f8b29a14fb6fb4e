"""With `--replace`, an archive takes the steps of a job that went on from an earlier checkpoint.

Trigger: that job's archive never ran, so the steps come by an import in the job after it.
Cause: an imported step never replaces a row, since nothing shows that its export is the newer.
"""

from lab import Lab, LocalCluster, expect, open_bug
from lab.archives import archive, opened
from lab.models import put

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
