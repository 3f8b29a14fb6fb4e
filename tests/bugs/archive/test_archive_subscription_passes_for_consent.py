"""No archive takes a subscription that an archive has made for the user's consent.

Promise: an archive that would leave out a step that waits for its first subscriber exits with 1,
until the user consents with `sluice subscribe` (docs/archive.md).
"""

from lab import PATIENCE, Cluster, Lab, expect
from lab.archives import archive, start_archive
from lab.models import put

LEFT_OUT = {1, 2, 4, 5}


def second_job(lab: Lab) -> Cluster:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(6), consumers={})
    first.sluice("export", "--to", "saved").must()
    return lab.up("--nodes", 3, name="second")


def await_subscribers(cluster: Cluster, count: int) -> None:
    cluster.await_status(
        lambda now: any(len(stream["subscriptions"]) == count for stream in now["streams"])
    )


def test_two_thinned_archives_free_backlog(lab: Lab, trigger: bool) -> None:
    """Trigger: two archives, with groups and folders of their own, start before the import."""
    second = second_job(lab)
    archivers = [start_archive(lab, "--every", 3)]
    if trigger:
        archivers.append(start_archive(lab, "--every", 6, "--group", "sparse", to="sparse"))
    await_subscribers(second, len(archivers))
    second.sluice("import", "--from", "saved").must()

    codes = [archiver.wait(PATIENCE) for archiver in archivers]
    left = second.steps()
    expect(LEFT_OUT.issubset(left), f"they exited with {codes}, and steps {left} are left")


def test_export_turns_refusal_into_consent(lab: Lab, trigger: bool) -> None:
    """Trigger: the archive starts before the import and refuses, and a third job follows."""
    second = second_job(lab)
    if trigger:
        archiver = start_archive(lab, "--every", 3)
        await_subscribers(second, 1)
    second.sluice("import", "--from", "saved").must()
    if not trigger:
        archiver = start_archive(lab, "--every", 3)
    assert archiver.wait(PATIENCE) == 1
    second.sluice("export", "--to", "saved-again").must()

    third = lab.up("--nodes", 3, name="third")
    third.sluice("import", "--from", "saved-again").must()
    assert LEFT_OUT.issubset(third.steps())
    done = archive(third, "--every", 3)
    expect(LEFT_OUT.issubset(third.steps()), f"only steps {third.steps()} are left by {done}")


def test_thinned_archive_goes_on_with_its_own_backlog(lab: Lab) -> None:
    """The model put these steps after the archive had subscribed, so they never waited."""
    first = lab.up("--nodes", 3, name="first")
    archiver = start_archive(lab, "--every", 3)
    await_subscribers(first, 1)
    archiver.kill()
    archiver.wait()
    with first.connect().writer("s") as model:
        put(model, *range(6), consumers={})
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved").must()
    done = archive(second, "--every", 3)
    expect(done.code == 0, done)
