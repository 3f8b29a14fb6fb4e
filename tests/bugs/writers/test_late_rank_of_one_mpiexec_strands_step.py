"""A step that every rank of one `mpiexec` has sealed never opens, though no process has died.

Promise: a step opens once all its ranks have sealed, and a lost rank stops being lost when its
process returns (docs/model.md).
Trigger: in a batch job, a rank seals and is then silent for the fill timeout, or lets go of its
writer without closing it. A late rank of the same launch then opens its writer.
"""

import signal

import pytest

from lab import Lab, error_of, expect

RANK = """
    writer = client.writer("s", {rank})
    writer.put(0, filled(1), declaration(2, participants=2, fill_timeout=2), start=({rank},))
    print()
    if sys.stdin.readline() == "close":
        writer.close()
    del writer
    sys.stdin.read()
"""


@pytest.mark.parametrize("pauses", [True, False])
@pytest.mark.parametrize("slurm_step", ["0", ""])
def test_late_rank_of_one_mpiexec_strands_step(
    lab: Lab, trigger: bool, pauses: bool, slurm_step: str
) -> None:
    launch = "env", "SLUICE_RUN=a", "SLURM_JOB_ID=3", f"SLURM_STEP_ID={slurm_step}", "PMI_SIZE=2"
    cluster = lab.up("--nodes", 3)
    early = lab.rank(RANK.format(rank=0), *launch)
    if trigger:
        if pauses:
            early.send_signal(signal.SIGSTOP)
        else:
            early.stdin.write(b"drop\n")
            early.stdin.flush()
        cluster.await_status(lambda now: now["streams"][0]["lost_count"] == 1)
    late = lab.rank(RANK.format(rank=1), *launch)
    early.send_signal(signal.SIGCONT)
    cluster.await_status(lambda now: now["buffers"][0]["state"] == "ready")
    for rank in early, late:
        rank.communicate(b"close")
        assert rank.returncode == 0

    error = error_of(cluster.connect().reader("s", "g", timeout=10).next)
    expect(error is None, error)
