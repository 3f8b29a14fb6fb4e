"""A rank that a Slurm job's script starts again by itself is taken for a second copy of the model,
and never finishes its step.

Trigger: the model runs under `srun`, one rank dies, and the script runs it again as a plain
process, where `srun -n 1` would have worked. Its puts wait for as long as the other ranks live, and
theirs wait for it in any step that it begins. The message does advise $SLUICE_RUN.
Cause: `SlurmLaunch` in src/client/run_names.cpp takes the job's $SLURM_NTASKS for the size of a
launch, also for a process that is in no step of the job.
"""

from lab import Lab, error_of, expect, open_bug

RANK = """
    writer = client.writer("s", {rank})
    print()
    writer.put(0, filled(1), declaration(2, participants=2), start=({rank},), timeout=15)
    print()
    input()
"""
JOB = ["env", "SLURM_JOB_ID=7", "SLURM_NTASKS=2"]


@open_bug("rank_restarted_by_job_script_waits")
def test_rank_restarted_by_job_script_waits(lab: Lab, trigger: bool) -> None:
    reader = lab.up("--nodes", 3).connect().reader("s", "g", timeout=15)
    survivor = lab.rank(RANK.format(rank=0), *JOB, "SLURM_STEP_ID=0", "SLURM_STEP_NUM_TASKS=2")
    assert survivor.stdout
    assert survivor.stdout.readline()
    alone = [] if trigger else ["SLURM_STEP_ID=1", "SLURM_STEP_NUM_TASKS=1"]
    lab.rank(RANK.format(rank=1), *JOB, *alone)
    error = error_of(reader.next)
    expect(error is None, error)
