"""An archive through restarts of its model."""

from pathlib import Path

import numpy as np
from following import SHAPES, Archiver, Model, opened, reducing

import sluice
from lab import Lab, wait_until


def kept_sums() -> list[int]:
    return sorted(int(path.name.split("-")[0]) for path in Path("out/.sluice/sums").iterdir())


def test_rewind_takes_back_released_steps(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), SHAPES)
    archiver = Archiver(lab)
    model.put(*range(10))
    model.await_release()
    model.check()
    for first in 5, 1, 0:
        model.restart(first)
        wait_until(lambda: f"back steps {len(model.history)} to" in archiver.said(), "the rewind")
        model.check()
    model.put(2, 3, 4)
    model.writer.close()
    archiver.finish()
    model.check()
    assert sorted(path.name for path in Path("out/big").glob("[0-9]*")) == ["0.0.0", "0.0.1"]


def test_rewinds_while_no_archive_runs(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), consumers={})
    model.put(*range(10))
    model.writer.close()
    Archiver(lab).finish()
    model.restart(4)
    model.put(5, 6, 8)
    model.restart(7)
    model.put(9)
    model.writer.close()
    Archiver(lab).finish()
    model.check()
    model.restart(6)
    model.writer.close()
    Archiver(lab).finish()
    model.check()


def test_means_are_right_after_restart_at_noon(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), queue_limit=1)
    archiver = Archiver(lab, *reducing(24))
    model.put(*range(30))
    model.await_release()
    model.check_periods([range(24)])
    model.restart(12)
    model.put(*range(12, 42))
    model.writer.close()
    archiver.finish()
    model.check_periods([range(24), range(24, 42)])

    for first, end in (42, 45), (36, 50):
        model.restart(first)
        archiver = Archiver(lab, *reducing(24))
        model.put(*range(first, end))
        model.writer.close()
        archiver.finish()
        model.check_periods(model.periods(24))


def test_announced_checkpoints_keep_their_sums(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3))
    archiver = Archiver(lab, *reducing(10))
    for step in range(73):
        model.declared["attrs"] = {"sluice_checkpoint": 1} if step in (4, 64) else {}
        model.put(step)
    model.await_release()
    assert kept_sums() == [0, 1, 2, 3, 4, 64, 72]
    model.restart(5)
    model.put(*range(5, 12))
    model.writer.close()
    archiver.finish()
    model.check_periods([range(10), [10, 11]])


def test_mean_that_lacks_steps_says_so(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    model = Model(cluster)
    archiver = Archiver(lab, *reducing(6), "--restart-points", 2)
    model.put(*range(17))
    model.await_release()
    model.restart(9)
    model.put(*range(9, 14), 15, 16)
    model.writer.close()
    archiver.finish()
    assert "masked, since the sums of steps 6 to 8" in archiver.said()
    assert "step 12 has only 4 of 6 steps" in archiver.said()
    model.check_periods([range(6), [9, 10, 11], [12, 13, 15, 16]], masked=[1])

    cluster.sluice("prune", "--from", "out").must()
    assert kept_sums() == [16]
    model.restart(17)
    model.put(17)
    model.writer.close()
    Archiver(lab, *reducing(6)).finish()
    model.check_periods([range(6), [9, 10, 11], [12, 13, 15, 16, 17]], masked=[1])


def test_archive_passes_steps_that_cannot_be_finished(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    model = Model(cluster)
    archiver = Archiver(lab)
    halves = sluice.Declaration(
        [sluice.Array("half", "int8", 2)], participants=2, consumers={"archive": 1}, fill_timeout=1
    )
    half = [sluice.Piece("half", np.ones(1, "int8"), (0,))]
    model.put(0)
    model.writer.put(1, half, halves)
    wait_until(lambda: "Waiting for stream 's' step 1" in archiver.said(), "the fill timeout")
    assert cluster.steps() == [1]
    model.restart(2)
    model.put(2)
    model.await_release()
    model.writer.put(3, half, halves)
    cluster.sluice("close", "s", "--attempt", 1).must()
    archiver.finish(3)
    assert cluster.steps() == [3]
    model.check()


def test_archive_goes_on_after_import(lab: Lab) -> None:
    first = lab.up("--nodes", 3, name="first")
    model = Model(first)
    archiver = Archiver(lab, *reducing(4))
    model.put(*range(6))
    model.await_release()
    archiver.kill()
    model.put(6, 7)
    first.sluice("export", "--to", "saved").must()
    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved").must()
    model.move_to(second)
    model.restart(3)
    model.put(*range(3, 9))
    model.writer.close()
    before = opened().load()
    Archiver(lab, *reducing(4)).finish(1)
    assert opened().load().identical(before)
    Archiver(lab, *reducing(4), "--replace").finish()
    model.check_periods(model.periods(4))


def test_other_cluster_replaces_steps_only_if_told(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3, name="first"))
    model.put(*range(6))
    model.writer.close()
    Archiver(lab).finish()
    model.move_to(lab.up("--nodes", 3, name="second"))
    archiver = Archiver(lab)
    model.cluster.await_status(lambda now: any(each["subscriptions"] for each in now["streams"]))
    model.restart(3)
    model.put(3, 4)
    model.writer.close()
    archiver.finish(1)
    assert list(opened().time) == list(range(6))
    Archiver(lab, "--replace").finish()
    model.check()
