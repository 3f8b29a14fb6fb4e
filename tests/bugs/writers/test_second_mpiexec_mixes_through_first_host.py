"""Two mpiexecs of one Slurm job do not mix a step through a rank that knows no Slurm step."""

import subprocess

from lab import Lab, error_of, expect

RANK = """
    writer = client.writer("s", {rank})
    layout = declaration(2, participants=2, fill_timeout=2)
    half = filled(1, {value})
    print(error_of(lambda: writer.put(0, half, layout, start=({rank},), timeout=15)))
    input()
"""


def test_second_mpiexec_mixes_through_first_host(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)

    def start(launch: int, rank: int) -> subprocess.Popen[bytes]:
        helper = (
            [] if trigger and rank == 0 else [f"SLURM_STEP_ID={launch}", "SLURM_STEP_NUM_TASKS=1"]
        )
        return lab.rank(
            RANK.format(rank=rank, value=launch + 1), "env", "SLURM_JOB_ID=7", "PMI_SIZE=2", *helper
        )

    start(0, 1).kill()
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "incomplete")
    for rank in (1, 0):
        start(1, rank)
    got: list[int] = []
    error_of(lambda: got.extend(cluster.connect().reader("s", "g", timeout=3).open(0)["a"][:]))
    expect(len(set(got)) < 2, f"the step has the values of launches {got}")
