"""A stage whose rank had run ahead is launched again under another name."""

import numpy as np
import pytest

import sluice
from lab import MIB, PATIENCE, Cluster, Lab, eventually, expect, open_bug

STAGE = """
    rank, half = {rank}, {half}
    layout = declaration(2 * half, participants=2, fill_timeout=2, **{options})
    with client.writer("out", rank, run="{run}") as writer:
        print()
        if {hangs}:
            time.sleep(1000)
        for step in client.reader("in", "stage", rank):
            writer.put(step.number, filled(half), layout, start=[rank * half], timeout=None)
            step.release()
"""
STEPS = 20


def launch_twice(lab: Lab, limit: str, name: str) -> Cluster:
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
    for rank in range(2):
        lab.rank(program(rank, name))
    return cluster


@open_bug("relaunched_stage_deadlocks_behind_waiting_step")
@pytest.mark.parametrize("limit", ["memory", "queue_limit"])
def test_relaunched_stage_deadlocks_behind_waiting_step(
    lab: Lab, trigger: bool, limit: str
) -> None:
    opens = launch_twice(lab, limit, "second" if trigger else "first").reaches(
        lambda now: any(s["stream"] == "out" and s["state"] == "ready" for s in now["buffers"]),
        10 if trigger else PATIENCE,
    )
    expect(opens, "both ranks run again, and no step opens")


@pytest.mark.parametrize("limit", ["memory", "queue_limit"])
def test_readers_are_told_how_to_let_a_relaunched_stage_go_on(lab: Lab, limit: str) -> None:
    cluster = launch_twice(lab, limit, "second")
    reader = cluster.connect().reader("out", "g", timeout=2)
    read: list[int] = []

    def has_read_all() -> bool:
        try:
            step = reader.next()
        except (sluice.errors.IncompleteError, sluice.errors.NotYetError) as error:
            if f"sluice put STREAM {len(read)} " in str(error):
                empty = ["--participant", 0, "--offset", 0, "/dev/null"]
                cluster.sluice("put", "out", len(read), *empty).must()
            return False
        assert step["a"][:].all()
        read.append(step.number)
        step.release()
        return len(read) == STEPS

    expect(eventually(has_read_all, 3 * PATIENCE) and read == list(range(STEPS)), read)


@open_bug("resubmitted_script_strands_step")
def test_next_jobs_script_deadlocks_behind_queue_limit(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()

    def put(step: int, rank: int, job: str, wait: int = 60) -> int:
        size = ["--bytes", 2, "--participants", 2, "--consumers", 1]
        cluster.sluice("declare", "s", step, *size, "--queue-limit", 1 if trigger else 2).must()
        place = ["--participant", rank, "--offset", rank, "--wait", wait]
        env = {"SLURM_JOB_ID": job}
        return cluster.sluice("put", "s", step, *place, "-", stdin=b"x", env=env).code

    assert put(0, 0, job="1") == put(0, 1, job="2") == 0
    put(1, 0, job="2", wait=5 if trigger else 60)
    expect(cluster.status()["buffers"][0]["state"] == "ready", "each step waits for the other")
