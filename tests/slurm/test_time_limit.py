"""The manual's script saves the steps, however its warning meets the end of a program."""

import os
from pathlib import Path

import pytest
from harness import run
from private_site import example, write_script

# The nodes stand until the export. The analysis ends in the moment of the warning.
SRUN = """case $* in
*sluice\\ export*) touch exported ;;
*node\\ *) timeout 30 sh -c 'until [ -e exported ]; do sleep 0.1; done' || touch gave-up ;;
*./analysis)
  until (($(sed -n 's/^SigCgt:\\s*/0x/p' /proc/$PPID/status) & 1 << 9)); do sleep 0.1; done
  sleep 0.1
  exec /bin/kill -USR1 $PPID ;;
esac"""


@pytest.mark.parametrize("turn", range(3))
def test_a_warning_as_the_analysis_ends(monkeypatch: pytest.MonkeyPatch, turn: int) -> None:
    write_script("srun", SRUN)
    write_script("sluice", "true")
    monkeypatch.setenv("PATH", str(Path.cwd()), prepend=":")
    monkeypatch.setenv("SLURM_JOB_ID", str(turn))
    # On one core, and with no turn on waking, the shell sees the signal and the end together.
    core = min(os.sched_getaffinity(0))
    job = write_script("job", example("slurm.md", 1))
    run("chrt", "--batch", 0, "taskset", "-c", core, "sh", "-c", f"{job} || true")
    assert Path("exported").exists()
    assert not Path("gave-up").exists()
