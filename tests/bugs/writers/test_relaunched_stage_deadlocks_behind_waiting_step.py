"""A stage whose rank had run ahead is launched again under another name."""

import contextlib

import numpy as np
import pytest
from advice import run_to_continue

import sluice
from lab import MIB, PATIENCE, Lab, Outcome, eventually, expect

STAGE = """
    rank, half = {rank}, {half}
    layout = declaration(2 * half, participants=2, fill_timeout=2, **{options})
    try:
        with client.writer("out", rank, run="{run}") as writer:
            print()
            if {hangs}:
                time.sleep(1000)
            for step in client.reader("in", "stage", rank):
                writer.put(step.number, filled(half), layout, start=[rank * half], timeout=None)
                step.release()
    except sluice.SluiceError as error:
        print(error)
"""
STEPS = 20


@pytest.mark.parametrize("limit", ["memory", "queue_limit"])
def test_relaunched_stage_deadlocks_behind_waiting_step(lab: Lab, limit: str) -> None:
    cluster = lab.up("--flash", 0)
    client = cluster.connect()
    layout = sluice.Declaration([sluice.Array("a", "float64")], consumers={"stage": 2})
    with client.writer("in") as model:
        for number in range(STEPS):
            model.put(number, {"a": np.float64(number)}, layout)
    half, options = (4 * MIB, {}) if limit == "memory" else (1, {"queue_limit": 2})

    def program(rank: int, run: str, *, hangs: bool = False) -> str:
        return STAGE.format(rank=rank, half=half, options=options, run=run, hangs=hangs)

    first = [lab.rank(program(1, "first", hangs=True)), lab.rank(program(0, "first"))]
    cluster.await_status(
        lambda now: {"waiting", "incomplete"} <= {step["state"] for step in now["buffers"]}
    )
    for process in first:
        process.kill()
        process.wait()
    second = [lab.rank(program(rank, "second")) for rank in range(2)]
    (name,) = {run_to_continue(rank.communicate(timeout=30)[0].decode()) for rank in second}

    for rank in range(2):
        lab.rank(program(rank, name))
    reader, read = client.reader("out", "g"), list[int]()

    def has_read_all() -> bool:
        with contextlib.suppress(sluice.errors.IncompleteError):
            step = reader.next()
            assert step["a"][:].all()
            read.append(step.number)
            step.release()
        return len(read) == STEPS

    expect(eventually(has_read_all, 3 * PATIENCE) and read == list(range(STEPS)), read)


def test_next_jobs_script_deadlocks_behind_queue_limit(lab: Lab) -> None:
    cluster = lab.up()

    def put(step: int, rank: int, name: str) -> Outcome:
        size = ["--bytes", 2, "--participants", 2, "--consumers", 1]
        cluster.sluice("declare", "s", step, *size, "--queue-limit", 1).must()
        place = ["--participant", rank, "--offset", rank, "--run", name]
        return cluster.sluice("put", "s", step, *place, "-", stdin=b"x")

    put(0, 0, "first").must()
    put(0, 1, run_to_continue(put(0, 1, "second").err)).must()
    expect(cluster.status()["buffers"][0]["state"] == "ready", "each step waits for the other")
