"""An archive knows where a job began, though the nodes ran release 0.4.0 then."""

import pytest

from lab import Cluster, Lab, LocalCluster, expect, program_of
from lab.archives import archive, opened, steps_in
from lab.models import put


def put_and_close(cluster: Cluster, steps: range) -> None:
    with cluster.connect() as client, client.writer("s") as writer:
        put(writer, *steps)


def put_and_read_two(cluster: Cluster) -> None:
    with cluster.connect() as client:
        with client.writer("s") as writer:
            put(writer, *range(4, 8), plus=100, consumers={"analysis": 1})
        analysis = client.reader("s", "analysis")
        for _ in range(2):
            analysis.next().release()


def up_earlier(lab: Lab, name: str) -> LocalCluster:
    return lab.up("--nodes=3", name=name, program=program_of("0.4.0"))


def upgrade(cluster: LocalCluster) -> None:
    cluster.upgrade()
    cluster.await_protected()


def test_upgrade_mixes_two_jobs_in_one_mean(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(8))
    archive(first, "--mean", 4).must()

    second = up_earlier(lab, "second")
    if not trigger:
        upgrade(second)
    second.call(put_and_read_two)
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
    first.call(lambda old: put_and_close(old, range(4)))
    first.sluice("archive", "s", "--to", "out").must()
    first.sluice("export", "--to", "saved").must()
    first.kill()

    second = up_earlier(lab, "second")
    if imports:
        second.sluice("import", "--from", "saved").must()
        second.sluice("rewind", "s", second_begins).must()
    second.call(lambda old: put_and_close(old, range(second_begins, 6)))
    second.sluice("archive", "s", "--to", "out", "--replace").must()
    upgrade(second)
    with second.connect().writer("s") as writer:
        put(writer, 6)
    ended = archive(second, "--replace")
    expect(ended.code == 0 and steps_in() == [*range(7)], ended)
