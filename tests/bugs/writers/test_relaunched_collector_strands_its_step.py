"""A step that two launches put to opens once each rank has put a later one."""

import sys

from lab import Lab, declaration, expect, filled, run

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


def test_relaunched_collector_strands_its_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    with cluster.connect().writer("hours") as model:
        for number in range(6):
            model.put(number, filled(1), declaration(1))

    srun = {"SLURM_JOB_ID": "7", "SLURM_STEP_NUM_TASKS": "1"}
    srun |= {} if trigger else {"SLUICE_RUN": "one"}
    assert run(sys.executable, "-c", STAGE, "crash", env=srun | {"SLURM_STEP_ID": "0"}).code == 1
    run(sys.executable, "-c", STAGE, env=srun | {"SLURM_STEP_ID": "1"}).must()
    assert cluster.steps("hours") == []

    states = [step["state"] for step in cluster.status()["buffers"]]
    expect(states == ["ready"] * 3, f"every hour is put and freed, and the days are {states}")
