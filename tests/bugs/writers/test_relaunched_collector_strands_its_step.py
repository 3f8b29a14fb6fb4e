"""A stage that fills a step in several puts is launched again in the middle of one."""

import sys

from advice import run_to_continue

from lab import Cluster, Lab, Outcome, declaration, error_of, expect, filled, run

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


def launch(step: int, name: str, *words: str) -> Outcome:
    srun = {"SLURM_JOB_ID": "7", "SLURM_STEP_NUM_TASKS": "1", "SLURM_STEP_ID": str(step)}
    return run(sys.executable, "-c", STAGE, *words, env=srun | {"SLUICE_RUN": name})


def crashed(lab: Lab, name: str) -> Cluster:
    cluster = lab.up()
    with cluster.connect().writer("hours") as model:
        for number in range(6):
            model.put(number, filled(1), declaration(1))
    assert launch(0, name, "crash").code == 1
    return cluster


def expect_every_day(cluster: Cluster) -> None:
    days = [step.keep()["a"][:].tobytes() for step in cluster.connect().reader("days", "g")]
    expect(days == [2 * filled(1)["a"].tobytes()] * 3, days)


def test_relaunched_collector_strands_its_step(lab: Lab) -> None:
    cluster = crashed(lab, "")
    launch(1, "").must()
    states = [step["state"] for step in cluster.status()["buffers"]]
    expect(states == ["ready"] * 3, f"every hour is put and freed, and the days are {states}")
    expect_every_day(cluster)


def test_relaunched_collector_is_told_and_keeps_its_data(lab: Lab) -> None:
    cluster = crashed(lab, "first")
    launch(2, run_to_continue(launch(1, "second").err)).must()
    expect_every_day(cluster)


def test_relaunched_collector_of_one_name_needs_no_operator(lab: Lab) -> None:
    cluster = crashed(lab, "one")
    launch(1, "one").must()
    expect_every_day(cluster)


def test_a_rank_that_repeats_only_its_seal_is_told(lab: Lab) -> None:
    """It had released the input of its first put, and died before that of its last."""
    client = lab.up("--nodes", 3).connect()
    layout = declaration(3, participants=2)
    first = client.writer("s", 0, run="first")
    for place in range(2):
        first.put(0, filled(1), layout, start=(place,), seal=place == 1)
    second = client.writer("s", 0, run="second")
    refusal = error_of(lambda: second.put(0, filled(1), layout, start=(1,)))
    expect(run_to_continue(refusal) == "first", refusal)
