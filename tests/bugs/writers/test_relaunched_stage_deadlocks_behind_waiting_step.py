"""A rank need not repeat a part that it had sealed, if it goes on to put a later step."""

import numpy as np
import pytest

import sluice
from lab import MIB, Lab, expect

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


@pytest.mark.parametrize("limit", ["memory", "queue_limit"])
def test_relaunched_stage_deadlocks_behind_waiting_step(
    lab: Lab, trigger: bool, limit: str
) -> None:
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
        lab.rank(program(rank, "second" if trigger else "first"))

    opens = cluster.reaches(
        lambda now: any(s["stream"] == "out" and s["state"] == "ready" for s in now["buffers"])
    )
    expect(opens, "both ranks run again, and no step opens")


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
