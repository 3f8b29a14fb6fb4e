"""An archive that has refused to free an imported backlog refuses again when it is repeated.

Promise: an archive that would leave out a step that waits for its first subscriber exits with 1,
until the user consents with `sluice subscribe` (docs/archive.md).
"""

import subprocess

from lab import PATIENCE, Cluster, Lab, expect
from lab.archives import archive, start_archive, steps_in
from lab.models import put


def next_job(lab: Lab) -> Cluster:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(6), consumers={})
    first.sluice("export", "--to", "saved").must()
    return lab.up("--nodes", 3, name="second")


def start_subscribed(lab: Lab, cluster: Cluster) -> "subprocess.Popen[bytes]":
    archiver = start_archive(lab, "--every", 3)
    cluster.await_status(lambda now: any(stream["subscriptions"] for stream in now["streams"]))
    return archiver


def test_repeated_archive_frees_refused_backlog(lab: Lab, trigger: bool) -> None:
    second = next_job(lab)
    if trigger:
        archiver = start_subscribed(lab, second)
    second.sluice("import", "--from", "saved").must()
    if not trigger:
        archiver = start_archive(lab, "--every", 3)
    assert archiver.wait(PATIENCE) == 1
    assert {1, 2, 4, 5} <= set(second.steps())

    done = archive(second, "--every", 3)
    expect({1, 2, 4, 5} <= set(second.steps()), f"only steps {second.steps()} are left by {done}")
    assert done.code == 1

    second.sluice("subscribe", "s", "archive", "--from-oldest").must()
    archive(second, "--every", 3).must()
    assert (steps_in(), second.steps()) == ([0, 3], [])


def test_killed_archive_frees_imported_backlog(lab: Lab, trigger: bool) -> None:
    """Its first run has only subscribed. Another group is then given the steps, as advised."""
    second = next_job(lab)
    if trigger:
        archiver = start_subscribed(lab, second)
        archiver.kill()
        archiver.wait()
    second.sluice("import", "--from", "saved").must()
    done = archive(second, "--every", 3)
    expect({1, 2, 4, 5} <= set(second.steps()), f"only steps {second.steps()} are left by {done}")

    second.sluice("subscribe", "s", "other", "--from-oldest").must()
    archive(second, "--every", 3).must()
    assert steps_in() == [0, 3]
    assert {1, 2, 4, 5} <= set(second.steps())
