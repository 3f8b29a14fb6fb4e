"""An archive with the right options fills its disk with what it was told to leave out, and exits.
The model then stalls.

Promise: steps that merely precede the first multiple of `--every` do not hold the model up
(docs/archive.md).
Trigger: the model starts at step 1, and the disk is ample for the chosen array, but not for the
whole steps before the first multiple.
Cause: `Feed::YieldToModel` in src/archive/series/feed.cpp saves every array, whatever `--arrays`
says, and any failure of `Shelf::Keep` ends the archive.
"""

from functools import partial

import numpy as np

from lab import MIB, PATIENCE, Lab, error_of, expect, noise, open_bug
from lab.archives import archive, start_archive, steps_in
from sluice import Array, Declaration


@open_bug("unwanted_steps_fill_archives_disk")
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
