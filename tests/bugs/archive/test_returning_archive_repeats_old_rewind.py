"""An archive that returns to a cluster does not follow the same rewind a second time."""

from lab import Lab, expect, wait_until
from lab.archives import archive, start_archive, steps_in
from lab.cluster import Cluster
from lab.models import put


def catch_up(lab: Lab, cluster: Cluster) -> None:
    archiver = start_archive(lab, "--cluster", cluster.file)
    wait_until(lambda: not cluster.steps(), "the archive to release its steps")
    archiver.terminate()
    archiver.wait()


def run_job(lab: Lab, cluster: Cluster, archived: range, last: int, to: str) -> None:
    model = cluster.connect().writer("s")
    put(model, *archived)
    catch_up(lab, cluster)
    put(model, last)
    model.detach()
    cluster.sluice("export", "--to", to).must()


def test_returning_archive_repeats_old_rewind(lab: Lab, trigger: bool) -> None:
    """Trigger: the second job's model begins at a checkpoint, and so with a rewind."""
    run_job(lab, lab.up("--nodes", 3, name="first"), range(2), 2, to="saved-1")

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved-1").must()
    if trigger:
        second.sluice("rewind", "s", 2).must()
    run_job(lab, second, range(2 if trigger else 3, 8), 8, to="saved-2")

    given_up = lab.up("--nodes", 3, name="third")
    given_up.sluice("import", "--from", "saved-2").must()
    catch_up(lab, given_up)
    assert steps_in() == [*range(9)]

    with second.connect().writer("s") as model:
        put(model, 9)
    done = archive(second)
    if done.code == 1 and "give --replace" in done.err:
        archive(second, "--replace").must()
    expect(steps_in() == [*range(10)], f"the store has steps {steps_in()}, after {done}")
