"""A stage that fills a step in several puts is launched again in the middle of one."""

import sys

from lab import Cluster, Lab, Outcome, declaration, expect, filled, open_bug, run

STAGE = """
import os, sys, sluice

client = sluice.connect()
layout = sluice.Declaration([sluice.Array("a", "uint8", 2)], consumers={"g": 1})
with client.writer("days") as writer:
    for step in client.reader("hours", "g"):
        day, hour = divmod(step.number, 2)
        writer.put(day, step.read(), layout, start=[hour], seal=hour == 1)
        step.release()
        if "crash" in sys.argv:
            os._exit(1)
"""


def launch_twice(lab: Lab, *, named: bool) -> tuple[Cluster, Outcome]:
    cluster = lab.up()
    with cluster.connect().writer("hours") as model:
        for number in range(6):
            model.put(number, filled(1), declaration(1))

    srun = {"SLURM_JOB_ID": "7", "SLURM_STEP_NUM_TASKS": "1"}
    srun |= {"SLUICE_RUN": "one"} if named else {}
    assert run(sys.executable, "-c", STAGE, "crash", env=srun | {"SLURM_STEP_ID": "0"}).code == 1
    second = run(sys.executable, "-c", STAGE, env=srun | {"SLURM_STEP_ID": "1"})
    assert cluster.steps("hours") == []
    return cluster, second


def expect_every_day(cluster: Cluster) -> None:
    days = [step.keep()["a"][:].tobytes() for step in cluster.connect().reader("days", "g")]
    expect(days == [2 * filled(1)["a"].tobytes()] * 3, days)


@open_bug("relaunched_collector_strands_its_step")
def test_relaunched_collector_strands_its_step(lab: Lab, trigger: bool) -> None:
    cluster, _ = launch_twice(lab, named=not trigger)
    states = [step["state"] for step in cluster.status()["buffers"]]
    expect(states == ["ready"] * 3, f"every hour is put and freed, and the days are {states}")


def test_relaunched_collector_is_told_and_keeps_its_data(lab: Lab) -> None:
    cluster, second = launch_twice(lab, named=False)
    expect(second.code != 0 and "step 0 has puts of two runs" in second.err, second)
    cluster.sluice("put", "days", 0, "--participant", 0, "--offset", 0, "/dev/null").must()
    expect_every_day(cluster)


def test_relaunched_collector_of_one_name_needs_no_operator(lab: Lab) -> None:
    cluster, second = launch_twice(lab, named=True)
    expect(second.code == 0, second)
    expect_every_day(cluster)
