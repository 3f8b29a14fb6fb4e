"""A job that takes over from a running one is one run, although only some ranks know its step."""

from stepped_ranks import put, start

from lab import Lab, expect


def test_mpiexec_job_clashes_with_itself(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    helper = {"SLURM_STEP_ID": 0, "SLURM_STEP_NUM_TASKS": 1}
    hosts = [{"PMI_SIZE": 2} | each for each in ({} if trigger else helper, helper)]
    first = [start(lab, rank, SLUICE_RUN=1, SLURM_JOB_ID=1, **hosts[rank]) for rank in range(2)]
    assert [put(rank, 0) for rank in first] == ["ok", "ok"]
    second = [start(lab, rank, SLUICE_RUN=2, SLURM_JOB_ID=2, **hosts[rank]) for rank in range(2)]
    assert "Fenced" in put(first[0], 1)
    for rank in first:
        rank.kill()
    answers = [put(rank, 1) for rank in second]
    expect(answers == ["ok", "ok"], answers)
