"""Two copies of a model that MPICH's mpiexec starts in one Slurm job get the same run name, and
complete a step that is half of each.

Trigger: `mpiexec -n 2 ./model & mpiexec -n 2 ./model` in one job, with one stream by mistake, while
a rank of each is slow to open. Under srun or Open MPI the second copy waits. The table of cases in
docs/runs.md lacks this one. The variables here are those that the real programs set: mpiexec starts
one proxy a host as a step of its own, which the ranks inherit.
Cause: `SlurmLaunch` in src/client/run_names.cpp drops the step's number whenever the proxies are
fewer than the ranks, which is the usual case, so both are `slurm-JOB`. Equal names then pass for
one run in src/core/steps/runs.cpp (CheckSameName). Elsewhere, by reading: the same mpiexec under
PBS, where both are `pbs-JOB`.
"""

import numpy as np

from lab import Lab, error_of, expect, open_bug

RANK = """
    rank, copy = int(os.environ["PMI_RANK"]), int(os.environ["SLURM_STEP_ID"]) + 1
    writer = client.writer("s", rank)
    half = {"a": np.full(1, copy, np.uint8)}
    layout = declaration(2, participants=2)
    print(error_of(lambda: writer.put(0, half, layout, start=(rank,), timeout=5)))
    sys.stdin.read()
"""


@open_bug("two_mpiexecs_in_one_job_mix_a_step")
def test_two_mpiexecs_in_one_job_mix_a_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    tasks = 1 if trigger else 2  # One proxy for both ranks, or one task for each, as from srun.
    job = ["SLURM_JOB_ID=3", f"SLURM_NTASKS={tasks}", f"SLURM_STEP_NUM_TASKS={tasks}", "PMI_SIZE=2"]
    ranks = [lab.rank(RANK, "env", *job, f"SLURM_STEP_ID={n}", f"PMI_RANK={n}") for n in (0, 1)]
    assert all(rank.poll() is None for rank in ranks)
    assert cluster.steps() == [0]

    reader = cluster.connect().reader("s", "g", timeout=2)
    read: list[int] = []
    error_of(lambda: read.extend(reader.open(0)["a"][...].tolist()))
    expect(len(np.unique(read)) < 2, f"the step opened, with the halves of copies {read}")
