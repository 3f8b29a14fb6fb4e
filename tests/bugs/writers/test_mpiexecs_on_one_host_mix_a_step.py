"""Two launches of MPICH's mpiexec in one job mix no step, although their variables are alike."""

from pathlib import Path

import pytest

from lab import Lab, expect

RANK = """
    writer, halves = client.writer("s", {rank}), declaration(2, participants=2)
    print(error_of(lambda: writer.put(0, filled(1), halves, start=({rank},), timeout={timeout})))
    input()
"""


@pytest.mark.parametrize(
    ("job", "step"),
    [("SLURM_JOB_ID=7", ""), ("SLURM_JOB_ID=7", "3"), ("PBS_JOBID=7.head", "")],
)
def test_mpiexecs_on_one_host_mix_a_step(lab: Lab, trigger: bool, job: str, step: str) -> None:
    cluster = lab.up("--nodes", 3)
    Path("hydra_pmi_proxy").symlink_to("/bin/sh")
    for rank in range(2):
        is_copy = trigger and rank == 1
        variables = job, "PMI_SIZE=2", f"SLURM_STEP_ID={step if rank == 0 else ''}"
        proxy = "./hydra_pmi_proxy", "-c", 'shift; "$@"; exit', "--control-port", f"a:{is_copy:d}"
        lab.rank(RANK.format(rank=rank, timeout=3 if is_copy else 60), "env", *variables, *proxy)
    expect((cluster.status()["buffers"][0]["state"] == "ready") != trigger, cluster.status())
