"""A job of the manual's Slurm chain that is requeued repeats no step, and skips none in silence.

Promise: docs/slurm.md says to requeue a job whose host was lost, and retried gets never duplicate
or lose data. The changelog calls the same fault in its shorter recipe mended.
"""

import os
import signal
import sys
from pathlib import Path

from lab import PATIENCE, Lab, await_exit, expect, wait_until
from lab.manual import example

SRUN = """#!/bin/bash
tasks=1
while [[ $1 == --* ]]; do [[ $1 == --ntasks=* ]] && tasks=${1#*=}; shift; done
((tasks == 1)) && exec "$@"
for ((i = 0; i < tasks; ++i)); do
  SLURM_PROCID=$i SLURM_NTASKS=$tasks SLURM_STEP_NUM_TASKS=$tasks "$@" & pids+=($!)
done
for pid in "${pids[@]}"; do wait $pid || highest=$(($? > highest ? $? : highest)); done
exit $((highest))
"""

# Goes on from its checkpoint to step $MODEL_TO, and saves a checkpoint after each step.
MODEL = f"""#!{sys.executable}
import os, pathlib, time, sluice
from lab import declaration, filled
checkpoint, end = pathlib.Path("next-step"), int(os.environ["MODEL_TO"])
model = sluice.connect().writer("ocean")
for step in range(int(checkpoint.read_text()) if checkpoint.exists() else 0, end):
    model.put(step, filled(8, step), declaration(8))
    checkpoint.write_text(str(step + 1))
open(f"model-{{end}}", "w").close()
time.sleep(600)
"""

# It lags, and has come to step $ANALYSIS_TO when its job ends.
ANALYSIS = f"""#!{sys.executable}
import os, time, sluice
end = int(os.environ["ANALYSIS_TO"])
with open("results", "a", buffering=1) as results:
    try:
        for step in sluice.connect().reader("ocean", "g"):
            print(step.number, file=results)
            step.release()
            if step.number + 1 >= end:
                break
    except sluice.SluiceError as error:
        print("told:", type(error).__name__, file=results)
open(f"analysis-{{end}}", "w").close()
time.sleep(600)
"""


def processes_of(session: int) -> list[int]:
    pids = [int(entry.name) for entry in Path("/proc").glob("[0-9]*")]
    return [pid for pid in pids if os.getsid(pid) == session]


def test_requeued_slurm_job_repeats_steps(lab: Lab, trigger: bool) -> None:
    text = example("slurm.md", "--signal=B:USR1").replace("e node ", "e node --memory 64MiB ")
    for file, program in {"srun": SRUN, "model": MODEL, "analysis": ANALYSIS, "job": text}.items():
        Path(file).write_text(program)
        Path(file).chmod(0o755)

    def job(name: str, model_to: int, analysis_to: int, *saved: str, lost: bool = False) -> int:
        slurm = dict(zip(["SLURM_JOB_ID", "SLURM_RESTART_COUNT"], name.split("."), strict=True))
        slurm |= {"SLURM_JOB_NUM_NODES": "3", "PATH": f"{lab.folder}:{os.environ['PATH']}"}
        slurm |= {"MODEL_TO": str(model_to), "ANALYSIS_TO": str(analysis_to)}
        script = lab.spawn("./job", *saved, env=os.environ | slurm, start_new_session=True)
        marks = [Path(f"model-{model_to}"), Path(f"analysis-{analysis_to}")]
        wait_until(lambda: all(map(Path.exists, marks)) or script.poll() is not None, "the job")
        script.send_signal(signal.SIGKILL if lost else signal.SIGUSR1)
        code = script.wait(PATIENCE)
        if rest := processes_of(script.pid):  # Slurm ends them with the job.
            os.killpg(script.pid, signal.SIGTERM)
            await_exit(rest)
        return code if not all(map(Path.exists, marks)) else 0

    assert job("1.0", 6, 3) == 0
    assert job("2.0", 12, 9, "run-1.0/saved", lost=trigger) == 0
    # A requeued job has the arguments of its first start.
    last = job("2.1", 15, 15, "run-1.0/saved") if trigger else job("3.0", 15, 15, "run-2.0/saved")

    had = Path("results").read_text().splitlines()
    was_told = last != 0 or any(line.startswith("told") for line in had)
    expect(was_told or had == [str(n) for n in range(15)], f"with no error, analysis had {had}")
