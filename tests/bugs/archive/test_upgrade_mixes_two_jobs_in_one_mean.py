"""An archive knows where a job began, though the nodes ran release 0.4.0 then."""

import signal

import pytest

from lab import PATIENCE, Lab, LocalCluster, expect, release, run
from lab.archives import archive, opened, steps_in
from lab.models import put


def earlier(*words: object) -> None:
    run(release("0.4.0") / "bin/sluice", *words).must()


def up_earlier(lab: Lab, name: str) -> LocalCluster:
    cluster = lab.use(LocalCluster(lab.folder / name))
    earlier("up", "--dir", cluster.folder, "--nodes=3", "--memory=64MiB", "--wait", PATIENCE)
    return cluster


def upgrade(cluster: LocalCluster) -> None:
    cluster.kill(how=signal.SIGTERM)
    cluster.up()
    cluster.await_protected()


def test_upgrade_mixes_two_jobs_in_one_mean(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(8))
    archive(first, "--mean", 4).must()

    second = up_earlier(lab, "second")
    if not trigger:
        upgrade(second)
    with second.connect() as client:
        with client.writer("s") as writer:
            put(writer, *range(4, 8), plus=100, consumers={"analysis": 1})
        analysis = client.reader("s", "analysis")
        for _ in range(2):
            analysis.next().release()
    if trigger:
        upgrade(second)
    archive(second, "--mean", 4, "--replace").must()

    row = opened().isel(step=-1)
    got = row.step_count.item(), row.a.values[0].item()
    expect(got == (2, 106.5), f"the count and mean of steps 104 to 107 are {got}")


@pytest.mark.parametrize("second_begins", [4, 2])
@pytest.mark.parametrize("imports", [False, True], ids=["anew", "imported"])
def test_upgrade_replaces_no_rows_of_the_same_job(
    lab: Lab, second_begins: int, imports: bool
) -> None:
    first = up_earlier(lab, "first")
    with first.connect() as client, client.writer("s") as writer:
        put(writer, *range(4))
    earlier("archive", "s", "--to", "out")
    earlier("export", "--to", "saved")
    first.kill()

    second = up_earlier(lab, "second")
    if imports:
        earlier("import", "--from", "saved")
        earlier("rewind", "s", second_begins)
    with second.connect() as client, client.writer("s") as writer:
        put(writer, *range(second_begins, 6))
    earlier("archive", "s", "--to", "out", "--replace")
    upgrade(second)
    with second.connect().writer("s") as writer:
        put(writer, 6)
    ended = archive(second, "--replace")
    expect(ended.code == 0 and steps_in() == [*range(7)], ended)
