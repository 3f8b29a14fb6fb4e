"""A host's nodes take half of their job's memory limit, also if it is on their own cgroup.

The limit here is a mock, which nothing enforces.
"""

import os
from pathlib import Path

from lab import MIB, SLUICE, Cluster, Lab, expect, run

LIMIT = 1200 * MIB


def test_nodes_take_three_quarters_of_a_pbs_job(lab: Lab, trigger: bool) -> None:
    job = "pbs_jobs.service/jobid/7.head" if trigger else "slurm/uid_0/job_7"
    group = job if trigger else f"{job}/step_0/task_0"
    variables = {"PBS_JOBID": "7.head"} if trigger else {"SLURM_JOB_ID": "7"}
    groups = lab.tmpfs("groups", "1m")
    (groups / "memory" / group).mkdir(parents=True)
    (groups / "memory" / job / "memory.limit_in_bytes").write_text(f"{LIMIT}\n")
    run("mount", "--bind", groups, "/sys/fs/cgroup").must()
    Path("cgroup").write_text(f"4:memory:/{group}\n")
    inside = ["sh", "-ec", 'mount --bind cgroup /proc/$$/cgroup; exec "$@"', "-"]

    cluster = Cluster(lab.folder / "shared")
    place = ["--dir", cluster.folder, "--run", 7]
    for node in range(3):
        words = [SLUICE, "node", *place, "--nodes", 3, "--id", node, "--interface", "lo"]
        lab.spawn(*inside, *words, env=os.environ | variables)
    cluster.sluice("wait", *place, "--wait", 60).must()

    taken = sum(node["memory_capacity"] for node in cluster.await_protected(3)["nodes"])
    assert 0 < taken <= LIMIT
    expect(taken <= LIMIT // 2, f"the arenas alone take {taken // MIB} of the job's 1200 MiB")
