"""A second mpiexec finishes a step by repeating it, although one rank knows no Slurm step."""

import pytest
from stepped_ranks import put, start

from lab import Lab, error_of, expect


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_repeated_mpiexec_never_opens_step(lab: Lab, trigger: bool, order: tuple[int, int]) -> None:
    client = lab.up("--nodes", 3).connect()

    def variables(launch: int, rank: int) -> dict[str, int]:
        helper = {"SLURM_STEP_ID": launch, "SLURM_STEP_NUM_TASKS": 1}
        return {"SLURM_JOB_ID": 7, "PMI_SIZE": 2} | ({} if trigger and rank == 0 else helper)

    crashed = start(lab, 1, **variables(0, 1))
    assert put(crashed, 0) == "ok"
    crashed.kill()
    ranks = [start(lab, rank, **variables(1, rank)) for rank in order]
    assert [put(rank, 0) for rank in ranks] == ["ok", "ok"]
    expect(error_of(client.reader("s", "g").next) is None, "the step does not open")
