"""Only `prune` destroys a saved row."""

import signal
from pathlib import Path
from typing import Any

from following import SHAPES, Archiver, Model, opened, reducing

from lab import Cluster, Lab, program_of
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
    cluster = lab.up("--nodes", 3, program=program_of("0.4.0"))
    command = [cluster.program, "archive", "s", "--to", "out", *reducing(4)]

    def begin(earlier: Cluster) -> tuple[int, dict[int, int]]:
        model = Model(earlier)
        model.restart(0)
        old = lab.spawn(*command)
        model.put(*range(7))
        model.await_release()
        old.kill()
        old.wait()
        model.writer.detach()
        return model.attempt, model.history

    begun = cluster.call(begin)
    cluster.upgrade(signal.SIGKILL)

    model = Model(cluster)
    model.attempt, model.history = begun
    model.restart(6)
    model.put(*range(6, 10))
    model.writer.close()
    Archiver(lab, *reducing(4)).finish()
    refused = lab.up(name="earlier", program=program_of("0.4.0")).sluice(*command[1:])
    assert refused.code != 0
    assert "later release" in refused.err
    model.check_periods(model.periods(4))
