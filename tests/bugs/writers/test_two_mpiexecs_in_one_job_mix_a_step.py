"""Two launches of MPICH's mpiexec in one Slurm job do not mix a step. It starts one proxy a host as
a step of its own, whose variables the ranks inherit."""

import numpy as np

from lab import Lab, error_of, expect

RANK = """
    rank, copy = int(os.environ["PMI_RANK"]), int(os.environ["SLURM_STEP_ID"]) + 1
    writer = client.writer("s", rank)
    half = {"a": np.full(1, copy, np.uint8)}
    layout = declaration(2, participants=2)
    print(error_of(lambda: writer.put(0, half, layout, start=(rank,), timeout=5)))
    sys.stdin.read()
"""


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
