"""An archive that returns to its cluster, after a move was given up, keeps its rows from there."""

import pytest

from lab import Lab, expect, wait_until
from lab.archives import archive, opened, start_archive, steps_in
from lab.cluster import Cluster
from lab.models import put


def catch_up(lab: Lab, cluster: Cluster) -> None:
    archiver = start_archive(lab)
    wait_until(lambda: not cluster.steps(), "the archive to release its steps")
    archiver.terminate()
    archiver.wait()


def test_archive_cannot_return_to_its_cluster(lab: Lab, trigger: bool) -> None:
    """Trigger: the archive saves the exported step from the new cluster, before the move is off."""
    old = lab.up(name="old")
    model = old.connect().writer("s")
    put(model, 0, 1, 2)
    catch_up(lab, old)
    put(model, 3)
    model.detach()
    old.sluice("export", "--to", "saved").must()

    new = lab.up(name="new")
    new.sluice("import", "--from", "saved").must()
    if trigger:
        catch_up(lab, new)
    new.sluice("down", "--dir", new.folder, "--discard").must()

    with old.connect().writer("s") as model:
        put(model, 4, 5)
    done = archive(old)
    if done.code == 1 and "give --replace" in done.err:
        archive(old, "--replace").must()
    expect(steps_in() == [*range(6)], f"the store has steps {steps_in()}, after {done}")


@pytest.mark.parametrize("rewound", ["neither", "old", "new"])
def test_returning_archive_replaces_what_the_two_clusters_differ_in(lab: Lab, rewound: str) -> None:
    old = lab.up("--nodes", 3, name="old")
    with old.connect().writer("s") as model:
        put(model, 0, 1, 2)
    archive(old).must()
    old.sluice("export", "--to", "saved").must()

    new = lab.up("--nodes", 3, name="new")
    new.sluice("import", "--from", "saved").must()
    if rewound == "new":
        new.sluice("rewind", "s", 1).must()
    with new.connect().writer("s") as model:
        put(model, *range(1 if rewound == "new" else 3, 5), plus=100)
    archive(new, "--replace").must()

    if rewound == "old":
        old.sluice("rewind", "s", 2).must()
    with old.connect().writer("s") as model:
        put(model, *range(2 if rewound == "old" else 3, 4), plus=200)
    assert archive(old).code == 1
    # The new cluster's rewind has set the old one's steps 1 and 2 aside.
    assert archive(old, "--replace").code == (1 if rewound == "new" else 0)
    wanted = {"neither": [0, 1, 2, 203], "old": [0, 1, 202, 203], "new": [0, 203]}[rewound]
    expect([*opened().a.values[:, 0]] == wanted, opened().a.values)


def test_returned_archive_keeps_rewound_rows(lab: Lab, trigger: bool) -> None:
    """Trigger: the archive has run in another cluster, before the rewind in its own."""
    old = lab.up("--nodes", 3, name="old")
    with old.connect().writer("s") as model:
        put(model, 0, 1, 2)
    archive(old).must()
    with old.connect().writer("s") as model:
        put(model, 3)
    old.sluice("export", "--to", "saved").must()
    if trigger:
        new = lab.up("--nodes", 3, name="new")
        new.sluice("import", "--from", "saved").must()
        archive(new).must()
    archive(old, "--replace").must()

    old.sluice("rewind", "s", 1).must()
    old.connect().close_stream("s")
    done = archive(old, "--replace")
    expect(steps_in() == [0], f"the store has steps {steps_in()}, after {done}")


def test_rewind_finds_its_rows_after_visits_to_other_clusters(lab: Lab) -> None:
    def run_job(cluster: Cluster, *steps: int) -> None:
        with cluster.connect().writer("s") as model:
            put(model, *steps)
        archive(cluster).must()

    def rewind(step: int, *options: object) -> tuple[int, list[int]]:
        home.sluice("rewind", "s", step).must()
        home.connect().close_stream("s")
        return archive(home, *options).code, steps_in()

    earlier, home, second, third = (lab.up("--nodes", 3, name=f"job{job}") for job in range(4))
    run_job(earlier, 0, 1)
    run_job(home, 2, 3, 4)
    run_job(second, 5)
    run_job(third, 6)
    expect(rewind(5) == (0, [*range(7)]), "a rewind has removed another cluster's rows")
    expect(rewind(4) == (1, [*range(7)]), "the rewind of its own row needs those of others to go")
    expect(rewind(4, "--replace") == (0, [0, 1, 2, 3]), steps_in())
    expect(rewind(0) == (0, [0, 1]), "its own rows need no leave, and the earlier run's stay")
