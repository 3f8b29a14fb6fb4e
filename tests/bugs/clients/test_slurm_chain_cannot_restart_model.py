"""With the manual's Slurm script, the next job's model goes on from its checkpoint."""

import os
import signal
import sys
from pathlib import Path

from lab import PATIENCE, Lab, expect, wait_until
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

# Its first job puts steps 0 to 5, and its second goes on with step $RESTART.
MODEL = f"""#!{sys.executable}
import os, time, sluice
from lab import declaration, filled
job = int(os.environ["SLURM_JOB_ID"])
try:
    model = sluice.connect().writer("ocean")
    with open("next-step", "w") as checkpoint:
        checkpoint.write(os.environ["RESTART"])
    for step in range(6) if job == 1 else range(int(os.environ["RESTART"]), 8):
        model.put(step, filled(8, step), declaration(8))
    outcome = "done"
except sluice.SluiceError as error:
    outcome = repr(error)
with open("outcome", "w") as file:
    file.write(outcome)
os.rename("outcome", f"outcome-{{job}}")
time.sleep(600)
"""


# It is still putting when it is told to stop.
SLOW_MODEL = f"""#!{sys.executable}
import os, signal, time, sluice
from lab import declaration, filled
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
model = sluice.connect().writer("ocean")
model.put(0, filled(8), declaration(8))
open("running", "w").close()
signal.sigwait([signal.SIGTERM])
time.sleep(float(os.environ["DELAY"]))
model.put(1, filled(8), declaration(8))
"""


def write_scripts(model: str) -> None:
    job = example("slurm.md", "--signal=B:USR1").replace(
        "sluice node ", "sluice node --memory 64MiB "
    )
    for name, text in {
        "srun": SRUN,
        "model": model,
        "analysis": "#!/bin/sh\nexec sleep 600\n",
        "job": job,
    }.items():
        Path(name).write_text(text)
        Path(name).chmod(0o755)


def test_slurm_chain_cannot_restart_model(lab: Lab, trigger: bool) -> None:
    write_scripts(MODEL)
    for number in (1, 2):
        saved = ["run-1.0/saved"] if number == 2 else []
        slurm = {
            "SLURM_JOB_ID": str(number),
            "SLURM_JOB_NUM_NODES": "3",
            "PATH": f"{lab.folder}:{os.environ['PATH']}",
        }
        script = lab.spawn(
            "./job", *saved, env=os.environ | slurm | {"RESTART": "4" if trigger else "6"}
        )
        wait_until(Path(f"outcome-{number}").exists, "the model")
        script.send_signal(signal.SIGUSR1)
        script.wait(PATIENCE)

    outcome = Path("outcome-2").read_text()
    expect(outcome == "done", f"the second job's model got {outcome}")


def test_slurm_export_races_last_put(lab: Lab, trigger: bool) -> None:
    write_scripts(SLOW_MODEL)
    slurm = {"SLURM_JOB_ID": "1", "SLURM_JOB_NUM_NODES": "3", "DELAY": str(3 * trigger)}
    script = lab.spawn(
        "./job", env=os.environ | slurm | {"PATH": f"{lab.folder}:{os.environ['PATH']}"}
    )
    wait_until(Path("running").exists, "the model")
    script.send_signal(signal.SIGUSR1)
    script.wait(PATIENCE)
    expect(Path("run-1.0/saved/ocean/1").exists(), "the export began before the model had ended")


# Of an import's three parts, the first ends with $FIRST_PART, and the others with 3.
FAILING_SLUICE = """#!/bin/sh
[ "$1" != import ] || exit $((SLURM_PROCID == 0 ? FIRST_PART : 3))
"""


def test_slurm_script_hides_failed_part(lab: Lab, trigger: bool) -> None:
    write_scripts("#!/bin/sh\ntouch ran\n")
    Path("analysis").write_text("#!/bin/sh\n")
    Path("sluice").write_text(FAILING_SLUICE)
    Path("sluice").chmod(0o755)
    slurm = {"SLURM_JOB_NUM_NODES": "3", "PATH": f"{lab.folder}:{os.environ['PATH']}"}
    job = lab.spawn(
        "./job", "saved", env=os.environ | slurm | {"FIRST_PART": "1" if trigger else "3"}
    )
    outcome = (job.wait(PATIENCE), Path("ran").exists())
    expect(
        outcome == ((1, False) if trigger else (0, True)),
        f"its code, and whether the model ran: {outcome}",
    )
