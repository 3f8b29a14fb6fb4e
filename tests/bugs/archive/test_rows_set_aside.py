"""Only `prune` destroys a saved row."""

from pathlib import Path
from typing import Any

from following import SHAPES, Archiver, Model, opened, reducing

from lab import Lab, LocalCluster, release, run
from lab.adios import adios


def set_aside() -> list[Path]:
    return sorted(Path("out/.sluice/rewound").glob("*"))


def test_rewound_rows_can_be_read_until_pruned(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), SHAPES)
    archiver = Archiver(lab)
    model.put(*range(12))
    model.await_release()
    model.restart(3)
    model.put(3, 4)
    model.writer.close()
    archiver.finish()
    surviving, model.history = model.history, dict.fromkeys(range(3, 12), 0)
    (store,) = set_aside()
    model.check(store)

    model.cluster.sluice("prune", "--from", "out").must()
    assert set_aside() == []
    model.history = surviving
    model.check()


def test_rewound_open_period_is_set_aside(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3))
    archiver = Archiver(lab, *reducing(4))
    model.put(*range(10))
    model.await_release()
    model.restart(6)
    model.writer.close()
    archiver.finish()
    model.check_periods([range(4), [4, 5]])
    model.history = dict.fromkeys(range(10), 0)
    (store,) = set_aside()
    model.check_periods([range(4, 8), [8, 9]], store)


def test_prune_shows_the_period_of_a_dead_model(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    model = Model(cluster)
    archiver = Archiver(lab, *reducing(4), parts=2)
    model.put(*range(7))
    model.await_release()
    archiver.kill()
    cluster.kill()
    cluster.sluice("prune", "--from", "out").must()
    model.check_periods(model.periods(4))


def test_adios2_model_goes_on_after_a_launch_without_first_step(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)

    def launch(*hours: int, **parameters: Any) -> None:
        steps = "".join(f"begin; put a 1 0 {hour}; end; " for hour in hours)
        assert adios(f"write s; {steps}close", Group="archive", **parameters) == []

    launch(0, 1, 2)
    Archiver(lab).finish()
    launch(3)
    Archiver(lab).finish(1)
    cluster.sluice("rewind", "s", 0).must()
    launch(3, FirstStep=3)
    Archiver(lab).finish()
    assert list(opened().a[:, 0]) == [0, 1, 2, 3]

    launch(7)
    Archiver(lab, to="next").finish()
    assert list(opened("next").a[:, 0]) == [7]


def test_folder_of_release_0_4_goes_on_inside_its_period(lab: Lab) -> None:
    """That release noted no rewind of which it was not told, such as the first one here."""
    program = release("0.4.0") / "bin/sluice"
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    run(program, "up", "--dir", cluster.folder, "--nodes", 3, "--memory", "64MiB").must()
    model = Model(cluster)
    command = [program, "archive", "s", "--to", "out", *reducing(4)]
    model.restart(0)
    old = lab.spawn(*command)
    model.put(*range(7))
    model.await_release()
    old.kill()
    old.wait()
    cluster.kill()
    cluster.up()

    model.client = cluster.connect()
    model.restart(6)
    model.put(*range(6, 10))
    model.writer.close()
    Archiver(lab, *reducing(4)).finish()
    refused = run(*command)
    assert refused.code != 0
    assert "later release" in refused.err
    model.check_periods(model.periods(4))
