"""An archive that lacks a step does not succeed if the stream has forgotten who released it."""

from lab import Cluster, Lab, expect, program_of
from lab.archives import archive, steps_in
from lab.models import put


def put_steps(cluster: Cluster, *steps: int) -> None:
    with cluster.connect() as client, client.writer("s") as model:
        put(model, *steps)


def test_archive_overlooks_steps_before_many_runs(lab: Lab, trigger: bool) -> None:
    """Another folder takes step 100, and then 30 runs of steps that the first does not want."""
    cluster = lab.up("--nodes", 3)
    put_steps(cluster, 0)
    archive(cluster, "--every", 100).must()
    pairs = range(102, 192 if trigger else 111, 3)
    put_steps(cluster, 100, *(step + more for step in pairs for more in range(2)))
    archive(cluster, "--take-over", to="elsewhere").must()
    put_steps(cluster, 200)
    done = archive(cluster, "--every", 100, "--take-over")
    assert steps_in() == [0, 200]
    expect(done.code == 1, done)


def put_first(cluster: Cluster) -> None:
    put_steps(cluster, 0)


def release_next(cluster: Cluster) -> None:
    put_steps(cluster, 1, 2)
    with cluster.connect() as client:
        client.reader("s", "archive").release(1)
        client.reader("s", "archive").open(2).unpin()


def test_archive_overlooks_release_before_upgrade(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.5.0"))
    if not trigger:
        cluster.upgrade()
    cluster.call(put_first)
    archive(cluster).must()
    cluster.call(release_next)
    cluster.upgrade()
    done = archive(cluster)
    assert steps_in() == [0, 2]
    expect(done.code == 1, done)
