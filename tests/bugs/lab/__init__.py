"""What the tests of reported bugs share. See ../README.md."""

from history.network import Network
from lab.cluster import Cluster, Status
from lab.commands import BUILD, ROOT, SLUICE, Outcome, run, shell
from lab.folders import delete_in_use
from lab.lab import Lab
from lab.local_cluster import LocalCluster
from lab.nodes import THREE, Nodes
from lab.releases import program_of, release
from lab.steps import KIB, MIB, declaration, error_of, filled, noise, refusal_of
from lab.verdicts import expect, open_bug
from lab.waiting import PATIENCE, await_exit, eventually, wait_until

__all__ = [
    "BUILD",
    "KIB",
    "MIB",
    "PATIENCE",
    "ROOT",
    "SLUICE",
    "THREE",
    "Cluster",
    "Lab",
    "LocalCluster",
    "Network",
    "Nodes",
    "Outcome",
    "Status",
    "await_exit",
    "declaration",
    "delete_in_use",
    "error_of",
    "eventually",
    "expect",
    "filled",
    "noise",
    "open_bug",
    "program_of",
    "refusal_of",
    "release",
    "run",
    "shell",
    "wait_until",
]
