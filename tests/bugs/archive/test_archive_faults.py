"""An archive through kills, full disks and lost nodes. $SLUICE_ARCHIVE_SEED draws other faults."""

import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
from following import SHAPES, Archiver, Model, opened, reducing, values

import sluice
from lab import Lab, LocalCluster, run, wait_until

SEED = int(os.environ.get("SLUICE_ARCHIVE_SEED", "0"))


@contextmanager
def meanwhile(action: Callable[[], None]) -> Iterator[None]:
    done = threading.Event()

    def repeat() -> int:
        count = 0
        while not done.is_set():
            action()
            count += 1
        return count

    with ThreadPoolExecutor() as pool:
        repeating = pool.submit(repeat)
        try:
            yield
        finally:
            done.set()
            print(action.__name__, "ran", repeating.result(), "times")


def run_through_faults(cluster: LocalCluster, model: Model, archiver: Archiver) -> None:
    draw, killer = random.Random(SEED), random.Random(SEED + 1)

    def kill_a_part() -> None:
        # Half of the lives last until they have done something, however slow the machine is.
        said, deadline = archiver.said(), time.monotonic() + killer.choice([0, 3])
        while archiver.said() == said and time.monotonic() < deadline:
            time.sleep(0.001)
        time.sleep(0.15 * killer.random() ** 2)
        archiver.revive(killer.randrange(archiver.count))

    step = 0
    with meanwhile(kill_a_part):
        for turn in range(60):
            model.put(step)
            step += draw.choice([1, 1, 1, 1, 2])
            if draw.random() < 0.15:
                if draw.random() < 0.5:
                    model.await_release()
                step = max(1, step - draw.randrange(1, 9))
                model.restart(step)
            if turn == 20:
                cluster.power_off(draw.randrange(4))
            if turn == 40:
                cluster.up()
    model.writer.close()
    archiver.finish()
    assert cluster.steps() == []


def test_steps_survive_kills_and_rewinds(lab: Lab) -> None:
    cluster = lab.up("--nodes", 4, "--memory", "128MiB")
    model = Model(cluster, SHAPES, queue_limit=4, consumers={})
    run_through_faults(cluster, model, Archiver(lab))
    model.check()


def test_shared_steps_survive_kills_and_rewinds(lab: Lab) -> None:
    cluster = lab.up("--nodes", 4, "--memory", "128MiB")
    model = Model(cluster, SHAPES, queue_limit=4, consumers={"archive": 3})
    run_through_faults(cluster, model, Archiver(lab, parts=3))
    model.check()


def test_parts_release_for_a_group_whose_size_changes(lab: Lab) -> None:
    """Each change ends the retirements of the ranks that part 0 releases for."""
    model = Model(lab.up("--nodes", 3), consumers={"archive": 2})
    model.put(0)
    archiver = Archiver(lab, parts=3)
    for step, ranks in enumerate([3, 1, 2, 2, 3, 2], 1):
        model.await_release()
        model.declared["consumers"] = {"archive": ranks}
        model.put(step)
    model.await_release()
    unseen = sluice.Declaration([sluice.Array("a", "uint8", 1)], consumers={"archive": 3})
    model.client.declare("s", 7, unseen)
    model.client.abort("s", 7)
    model.put(8)
    model.await_release()
    model.writer.close()
    archiver.finish()
    model.check()


def test_part_restarts_while_no_step_declares_the_group(lab: Lab) -> None:
    """It then subscribes the group, which the other parts could not."""
    model = Model(lab.up("--nodes", 3), {"a": (300, 600), "b": (5,)}, consumers={"archive": 3})
    model.put(0, 1)
    archiver = Archiver(lab, parts=3)
    model.await_release()
    model.restart(0)
    model.client.subscribe("s", "archive", from_oldest=True)  # As a restarted part does.
    model.put(0, 1)
    observer = model.client.observer("s")
    wait_until(
        lambda: not observer.steps() or any(part.poll() for part in archiver.parts), "an end"
    )
    archiver.kill()
    assert not observer.steps()


def test_shared_means_survive_kills_and_rewinds(lab: Lab) -> None:
    cluster = lab.up("--nodes", 4, "--memory", "128MiB")
    model = Model(cluster, SHAPES, queue_limit=3)
    run_through_faults(cluster, model, Archiver(lab, *reducing(5), parts=2))
    model.check_periods(model.periods(5))


def test_readers_see_whole_steps_while_it_grows(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), {"a": (300, 600), "b": (5,)}, queue_limit=1)
    archiver = Archiver(lab, parts=2)
    model.put(0)
    model.await_release()
    wanted = {
        name: np.array([values(shape, step, 0) for step in range(100)])
        for name, shape in model.shapes.items()
    }
    lengths = [0]

    def read_it() -> None:
        store = opened()
        assert list(store.step.values) == list(range(len(store.step)))
        for name, rows in wanted.items():
            assert np.array_equal(store[name][-2:], rows[: len(store.step)][-2:])
        lengths.append(len(store.step))

    with meanwhile(read_it):
        model.put(*range(1, 100))
    assert lengths == sorted(lengths)
    assert len(set(lengths)) > 3
    archiver.kill()


def cut_the_power(lab: Lab, *options: object) -> Model:
    """The archive's own ext4 is stopped dead, so that all which was not synced is lost."""
    disk = lab.disk("disk", "256m")
    model = Model(lab.up("--nodes", 3), {"a": (300, 300), "b": (5,), "rare": (40,)}, queue_limit=2)
    draw = random.Random(SEED)
    for first in range(0, 60, 5):
        archiver = Archiver(lab, *options, parts=2, to="disk/out")
        model.put(*range(first, first + 5))
        time.sleep(0.03 * draw.random())
        disk.cut_power()
        for part in archiver.parts:
            part.kill()
            part.wait()
        disk.mount_again()
        store = opened("disk/out").load()
        if not options:
            assert len(store.step) >= min(model.cluster.steps(), default=first + 5)
            assert np.array_equal(store.a, [values((300, 300), n, 0) for n in store.step.values])
    model.writer.close()
    Archiver(lab, *options, to="disk/out").finish()
    return model


def test_power_loss_loses_no_released_step(lab: Lab) -> None:
    cut_the_power(lab).check("disk/out")


def test_power_loss_spoils_no_mean(lab: Lab) -> None:
    model = cut_the_power(lab, *reducing(7))
    model.check_periods(model.periods(7), "disk/out")


def fill_the_disk(lab: Lab, *options: object) -> Model:
    """The disk grows a little after each failure, and the number of parts changes."""
    cluster = lab.up("--nodes", 3)
    model = Model(cluster, {"a": (300, 600), "b": (300, 600), "rare": (40,)})
    model.put(*range(8))
    model.writer.close()
    disk = lab.tmpfs("disk", "4k")
    sizes = [*range(4, 100, 12), *range(700, 20_000, 450)]
    for turn, kib in enumerate(sizes):
        run("mount", "-o", f"remount,size={kib}k", disk).must()
        archiver = Archiver(lab, *options, parts=1 + (kib > 100) * turn % 2, to="disk/out")
        if archiver.parts[0].wait() == 0:
            break
        archiver.finish(1)
        assert "No space left" in archiver.said().splitlines()[-1]
        if (held := cluster.steps()) and held[0] > 0:
            store = opened("disk/out").load()
            assert options or list(store.a[: held[0], 0, 0]) == list(range(held[0]))
    archiver.finish()
    assert turn > 12
    return model


def test_full_disk_loses_no_step(lab: Lab) -> None:
    fill_the_disk(lab).check("disk/out")


def test_full_disk_spoils_no_mean(lab: Lab) -> None:
    model = fill_the_disk(lab, *reducing(3), "--restart-points", 0)
    model.check_periods(model.periods(3), "disk/out")


def test_step_waits_for_every_part(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    model = Model(cluster, SHAPES)
    archiver = Archiver(lab, "--wait", 5, parts=2)
    model.put(0)
    model.await_release()
    archiver.kill(1)
    model.put(1)
    wait_until(lambda: "Waiting for part 1/2" in archiver.said(), "part 0 to miss the other")
    assert (cluster.steps(), list(opened().step)) == ([1], [0])
    archiver.parts[1] = archiver.start(1)
    model.writer.close()
    archiver.finish()
    model.check()
    assert archiver.start(1).wait() == 0


def test_lost_step_stops_the_archive(lab: Lab) -> None:
    cluster = lab.up("--nodes", 5)
    model = Model(cluster, SHAPES)
    model.put(0)
    model.writer.close()
    Archiver(lab).finish()
    model.restart(1)
    model.put(1)
    cluster.reboot(*cluster.two_holders())
    Archiver(lab).finish(6)
    assert list(opened().step) == [0]
    model.restart(1)
    model.put(1, 2)
    model.writer.close()
    Archiver(lab).finish()
    model.check()
