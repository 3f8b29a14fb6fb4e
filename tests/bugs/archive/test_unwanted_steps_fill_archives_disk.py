"""The steps before the first multiple of `--every` do not end an archive whose disk is small."""

from functools import partial
from pathlib import Path

import numpy as np

from lab import MIB, PATIENCE, Lab, error_of, expect, noise, wait_until
from lab.archives import archive, opened, start_archive, steps_in
from lab.commands import SLUICE
from sluice import Array, Declaration


def test_unwanted_steps_fill_archives_disk(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive", "--from-oldest").must()
    lab.tmpfs("out", "16M" if trigger else "128M")
    archiver = start_archive(lab, "--every", 12, "--arrays", "a", "--wait", 20)

    declared = Declaration([Array("a", "float64", 4), Array("b", "uint8", 4 * MIB)], queue_limit=3)
    values = {"a": np.ones(4), "b": np.frombuffer(noise(4 * MIB), np.uint8)}
    model = cluster.connect().writer("s", timeout=5)
    step = 1
    while step <= 12:
        expect(archiver.poll() is None, f"the archive has exited, with the model at step {step}")
        if not error_of(partial(model.put, step, values, declared)):
            step += 1
    model.close()
    assert (archiver.wait(PATIENCE), steps_in()) == (0, [12])


def test_step_that_lacks_a_chosen_array_is_saved_whole(lab: Lab) -> None:
    """Its name may be mistyped, and so may --every."""
    cluster = lab.up("--nodes", 3)
    archiver = start_archive(lab, "--every", 30, "--arrays", "b,d")
    with cluster.connect().writer("s") as model:
        for step, names in enumerate(["abc", "abcd", "a"], 1):
            arrays = [Array(name, "int32", ord(name), dims=[f"{name}_axis"]) for name in names]
            values = {name: np.full(ord(name), ord(name), "int32") for name in names}
            model.put(step, values, Declaration(arrays, consumers={"archive": 1}, queue_limit=1))
    assert archiver.wait(PATIENCE) == 1

    (shelf,) = Path("out/.sluice").glob("before-*/s")
    for step, names in (1, "abc"), (2, "bd"):
        saved = opened(shelf / str(step), consolidated=False)
        wanted = {name: [ord(name)] * ord(name) for name in names}
        expect({name: saved[name].values.tolist() for name in saved} == wanted, saved)


def test_archive_holds_the_step_that_its_disk_cannot(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    lab.tmpfs("out", "6M")
    arrays, model = [Array("a", "uint8", 4 * MIB)], cluster.connect().writer("s")
    values = {"a": np.frombuffer(noise(4 * MIB), np.uint8)}
    one_at_a_time = Declaration(arrays, consumers={"archive": 1}, queue_limit=1)
    said = Path("said")
    with said.open("w") as log:
        options = "--to", "out", "--threads", 2, "--every", 4
        archiver = lab.spawn(SLUICE, "archive", "s", *options, stdout=log, stderr=log)
    for step in (1, 2):
        model.put(step, values, one_at_a_time)
    putting = model.start_put(3, values, one_at_a_time)
    wait_until(lambda: "No space left" in said.read_text(), "the disk to fill")
    assert 2 in cluster.steps()

    cluster.sluice("abort", "s", 2).must()  # The shortage passes.
    putting.wait()
    model.put(4, values, Declaration(arrays, consumers={"archive": 1}))
    model.close()
    expect(archiver.wait(PATIENCE) == 0 and steps_in() == [4], said.read_text())


def test_saved_steps_make_way_for_the_first_multiple(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    lab.tmpfs("out", "6M")
    arrays, model = [Array("a", "uint8", 4 * MIB)], cluster.connect().writer("s")
    values = {"a": np.frombuffer(noise(4 * MIB), np.uint8)}
    one_at_a_time = Declaration(arrays, consumers={"archive": 1}, queue_limit=1)
    archiver = start_archive(lab, "--every", 3)
    for step in (1, 2):
        model.put(step, values, one_at_a_time)
    archiver.kill()
    archiver.wait()
    model.put(3, values, Declaration(arrays, consumers={"archive": 1}))
    model.close()
    ended = archive(cluster, "--every", 3, "--trust-filters")
    expect(ended.code == 0 and steps_in() == [3], ended)
