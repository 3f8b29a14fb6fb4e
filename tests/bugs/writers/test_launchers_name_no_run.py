"""Only a name says which run a process is of. Each case is a bug of guessing it from variables."""

import shutil
import sys
from pathlib import Path

import pytest

from lab import Lab, error_of, eventually, expect
from lab.commands import SLUICE

RANK = """
    writer, halves = client.writer("s", {rank}), declaration(2, participants=2)
    try:
        answer = writer.put(0, filled(1), halves, start=({rank},))
    except sluice.SluiceError as error:
        answer = error
    print("tried")
    print(answer)
    input()
"""
STEP = "SLURM_JOB_ID=7 SLURM_NTASKS=2 SLURM_STEP_ID={} SLURM_STEP_NUM_TASKS={}"
# The variables of the processes that put ranks 0 and 1.
LAUNCHES = {
    "one srun": [STEP.format(0, 2)] * 2,
    "intel_mpi_on_17_hosts_stalls_itself": [
        f"{STEP.format(*step)} PMI_SIZE=2" for step in [(0, 2), (1, 1)]
    ],
    "requeued_job_mixes_a_step": [STEP.format(0, 2), f"{STEP.format(0, 2)} SLURM_RESTART_COUNT=1"],
    "two_mpiexecs_in_one_job_mix_a_step": [f"{STEP.format(n, 1)} PMI_SIZE=2" for n in (0, 1)],
    "second_mpiexec_mixes_through_first_host": [
        "SLURM_JOB_ID=7 PMI_SIZE=2",
        f"{STEP.format(0, 1)} PMI_SIZE=2",
    ],
    "mpiexecs_on_one_host_mix_a_step": ["PBS_JOBID=7.head PMI_SIZE=2"] * 2,
    "rank_restarted_by_job_script_waits": [STEP.format(0, 2), "SLURM_JOB_ID=7 SLURM_NTASKS=2"],
    "ranks_that_init_mpi_alone_block_each_other": [f"PMIX_NAMESPACE={n}" for n in (1, 2)],
}


@pytest.mark.parametrize("launch", LAUNCHES)
@pytest.mark.parametrize(
    ("names", "answer"),
    [
        (("a", "a"), "None"),
        (("a", "b"), "`sluice run --name 'a' -- COMMAND`"),
        (("", ""), "`sluice run -- COMMAND`"),
    ],
    ids=["one name", "two names", "no name"],
)
def test_launchers_name_no_run(lab: Lab, launch: str, names: tuple[str, str], answer: str) -> None:
    cluster = lab.up("--nodes", 3)
    ranks = [
        lab.rank(
            RANK.format(rank=rank),
            *("env", f"SLUICE_RUN={names[rank]}", *LAUNCHES[launch][rank].split()),
        )
        for rank in range(2)
    ]
    told = ranks[1].stdout.readline().decode()
    expect(answer in told, told)
    opens = cluster.status()["buffers"][0]["state"] == "ready"
    expect(opens == (answer == "None"), cluster.status())


MODEL = """
import os, sys, time, numpy as np, sluice
from lab import declaration, error_of
rank, launch = int(os.environ["OMPI_COMM_WORLD_RANK"]), int(sys.argv[1])
if rank == launch:  # The other is slower.
    writer = sluice.connect().writer("s", rank)
    half = {"a": np.full(1, 10 + launch, np.uint8)}
    halves = declaration(2, participants=2, fill_timeout=2)
    error_of(lambda: writer.put(0, half, halves, start=(rank,)))
    open(f"put-{launch}", "w").close()
time.sleep(600)
"""


@pytest.mark.skipif(not shutil.which("mpiexec.openmpi"), reason="it needs Open MPI")
@pytest.mark.parametrize("named", [False, True])
def test_open_mpi_in_a_container_repeats_its_name(lab: Lab, named: bool) -> None:
    """Both launches have the same host's name, and the same process ids."""
    cluster = lab.up("--nodes", 3)
    container = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    mpiexec = ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "-n", 2]
    naming = [SLUICE, "run", "--"] if named else []
    for launch in range(2):
        scratch = lab.tmpfs(f"tmp-{launch}", "64m")
        words = ["env", f"TMPDIR={scratch}", *container, *naming, *mpiexec]
        model = lab.spawn(*words, sys.executable, "-c", MODEL, launch)
        assert eventually(Path(f"put-{launch}").exists)
        if launch == 0:
            model.kill()
            cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")

    reader = cluster.connect().reader("s", "g", timeout=2)
    read: list[int] = []
    error_of(lambda: read.extend(reader.open(0)["a"][...].tolist()))
    expect(not read, f"the step opened as {read}, before the second launch had put rank 0")
