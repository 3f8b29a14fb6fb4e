"""In an interactive Slurm shell on several hosts, every node that srun starts takes id 0, and the
cluster never starts.

Trigger: `srun -N3 --pty bash`, at a site whose MpiDefault is pmi2, and there the manual's `srun
--mpi=none sluice node --dir ...`. The shell is task 0 of 3, and hands PMI_RANK=0 and PMI_SIZE=3
down. With MpiDefault=cray_shasta it hands down PALS_RANKID=0, even if it is the only task. A job
that was submitted from such a shell inherits them too:
https://slurm.schedmd.com/sbatch.html#OPT_export. Two nodes exit, saying that a node is already
running in node-0, and nothing names the variable.
"""

import os

from lab import SLUICE, Cluster, Lab, expect

NODES = 3


def test_nodes_take_the_id_of_the_outer_shell(lab: Lab, trigger: bool) -> None:
    cluster = Cluster(lab.folder / "shared")
    inherited = {"PMI_RANK": "0", "PMI_SIZE": str(NODES)} if trigger else {}
    step = {"SLURM_NTASKS": str(NODES), "SLURM_STEP_NUM_TASKS": str(NODES), "SLURM_STEP_ID": "1"}
    node = [
        SLUICE,
        "node",
        "--dir",
        cluster.folder,
        "--nodes",
        NODES,
        "--memory=64MiB",
        "--interface=lo",
    ]
    as_task = ["sh", "-c", 'SLURM_TASK_PID=$$ exec "$@"', "-"]
    nodes = [
        lab.spawn(*as_task, *node, env=os.environ | inherited | step | {"SLURM_PROCID": str(task)})
        for task in range(NODES)
    ]
    ready = cluster.sluice("wait", "--dir", cluster.folder, "--wait", 20)
    expect(
        ready.code == 0, f"{ready.err.strip()}. The nodes ended with {[n.poll() for n in nodes]}"
    )
