"""A rank that a Slurm job's script starts again finishes its step."""

from lab import Lab, error_of, expect

RANK = """
    writer = client.writer("s", {rank})
    print()
    writer.put(0, filled(1), declaration(2, participants=2), start=({rank},), timeout=15)
    print()
    input()
"""
JOB = ["env", "SLURM_JOB_ID=7", "SLURM_NTASKS=2"]


def test_rank_restarted_by_job_script_waits(lab: Lab, trigger: bool) -> None:
    reader = lab.up("--nodes", 3).connect().reader("s", "g", timeout=15)
    survivor = lab.rank(RANK.format(rank=0), *JOB, "SLURM_STEP_ID=0", "SLURM_STEP_NUM_TASKS=2")
    assert survivor.stdout
    assert survivor.stdout.readline()
    alone = [] if trigger else ["SLURM_STEP_ID=1", "SLURM_STEP_NUM_TASKS=1"]
    lab.rank(RANK.format(rank=1), *JOB, *alone)
    error = error_of(reader.next)
    expect(error is None, error)
