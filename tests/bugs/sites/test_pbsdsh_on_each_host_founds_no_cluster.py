"""Nodes take their ids from `pbsdsh -u`, which starts one task on each host's first processor.

The variables are taken from Torque's source, and not from a real job.
"""

import os

from lab import SLUICE, Cluster, Lab, expect


def test_pbsdsh_on_each_host_founds_no_cluster(lab: Lab, trigger: bool) -> None:
    processors = 4 if trigger else 1
    job = {"PBS_JOBID": "7.head", "PBS_NUM_NODES": 3, "PBS_NUM_PPN": processors}
    cluster = Cluster(lab.folder / "shared")
    place = ["--dir", cluster.folder, "--run", "7.head"]
    for host in range(3):
        task = {"PBS_NP": 3 * processors, "PBS_NODENUM": host, "PBS_VNODENUM": host * processors}
        variables = {name: str(value) for name, value in (job | task).items()}
        words = [SLUICE, "node", *place, "--nodes", 3, "--memory=64MiB", "--interface=lo"]
        lab.spawn(*words, env=os.environ | variables)
    waited = cluster.sluice("wait", *place, "--wait", 20)
    expect(waited.code == 0, waited)
