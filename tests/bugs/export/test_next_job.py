"""What the next job gets from the last one's export."""

import os
import re
import signal
import sys
import textwrap
from pathlib import Path

import numpy as np

import sluice
from lab import PATIENCE, ROOT, Lab, eventually, expect, shell

# Stands in for Slurm, with every task on this host.
SRUN = """\
    #!/bin/bash
    tasks=1 status=0
    while [[ $1 == -* ]]; do
      [[ $1 == --ntasks=* ]] && tasks=${1#*=}
      shift
    done
    for ((task = 0; task < tasks; task++)); do
      SLURM_PROCID=$task SLURM_STEP_NUM_TASKS=$tasks "$@" &
      started+=($!)
    done
    for task in "${started[@]}"; do wait "$task" || status=$?; done
    exit $status
    """
# It puts the step that has its job's number. An analysis that ends early does so before that.
MODEL = f"""\
    #!{sys.executable}
    import os, sluice
    from lab import declaration, eventually, filled
    job = os.environ["SLURM_JOB_ID"]
    eventually(lambda: os.path.exists("ended-" + job), 5)
    with sluice.connect().writer("ocean") as writer:
        writer.put(int(job), filled(1), declaration(1))
    """
ANALYSIS = f"""\
    #!{sys.executable}
    import os, pathlib, sluice
    for step in sluice.connect().reader("ocean", "g"):
        step.read()
        pathlib.Path("read-%d" % step.number).touch()
        step.release()
    pathlib.Path("ended-" + os.environ["SLURM_JOB_ID"]).touch()
    """


def write_program(name: str, text: str) -> None:
    Path(name).write_text(textwrap.dedent(text))
    Path(name).chmod(0o755)


def run_job(lab: Lab, number: int, *arguments: str) -> None:
    job = lab.spawn(
        "./job",
        *arguments,
        env=os.environ
        | {
            "PATH": f"{lab.folder}:{os.environ['PATH']}",
            "SLURM_JOB_ID": str(number),
            "SLURM_JOB_NUM_NODES": "3",
        },
        start_new_session=True,
    )
    assert job.wait(PATIENCE) == 0
    os.killpg(job.pid, signal.SIGTERM)
    assert eventually(lambda: not list(Path("/dev/shm").glob("sluice-*-memory")))


def test_next_job_analysis_ends_early(lab: Lab) -> None:
    """In the manual's chain of jobs, the second analysis reads what the second model puts."""
    shell("hostname localhost")
    manual = (ROOT / "docs" / "slurm.md").read_text()
    recipe = re.findall(r"^```sh\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)[1]
    # The three nodes share this host's memory.
    write_program("job", recipe.replace("sluice node", "sluice node --memory 64MiB"))
    write_program("srun", SRUN)
    write_program("model", MODEL)
    write_program("analysis", ANALYSIS)

    run_job(lab, 1)
    assert Path("read-1").exists()
    run_job(lab, 2, "run-1.0/saved")
    expect(Path("read-2").exists(), "the analysis was given the first job's end of stream")


def test_import_backlog_fills_ledger(lab: Lab) -> None:
    """Steps that share a large declaration fit in a cluster like the one that held them."""
    saved = lab.tmpfs("saved", "512m")
    names = [f"tracer_{number}" for number in range(200)]
    arrays = [
        sluice.Array(name, "float32", 4, attrs={"long_name": f"{name} in sea water", "id": name})
        for name in names
    ]
    tracers = sluice.Declaration(arrays, consumers={"g": 1})
    first = lab.up(name="first")
    writer = first.connect().writer("s")
    for step in range(60):
        writer.put(step, {name: np.ones(4, np.float32) for name in names}, tracers)
    writer.detach()
    first.sluice("export", "--to", saved).must()

    imported = lab.up(name="second").sluice("import", "--from", saved, "--wait", 15)
    expect(imported.code == 0, imported)
