"""Prints the figures of journal/older-figures.md, over capped links. No suite runs it.

OPTIONS="--steps 4" tests/bugs/run.sh tests/bugs/full/measure_ensemble.py -s
"""

import os
import subprocess
from pathlib import Path

from full_site import FullSite

from lab import MIB, SLUICE, Lab, Network

NODES = 10
HOSTS = {"member": 155, "reader": 10, "neighbour": 10}


def test_ensemble(lab: Lab) -> None:
    network = Network()
    FullSite(lab, [1024 * MIB] * NODES, network=network)
    options, hosts = os.environ.get("OPTIONS", "").split(), NODES
    for job, count in HOSTS.items():
        options += [f"--{job}-hosts", *map(network.namespace, range(hosts, hosts + count))]
        hosts += count
    for host in range(hosts):
        network.cap(host, os.environ.get("RATE", "1gbit"))
    subprocess.run([Path(SLUICE).with_name("ensemble_bench"), *options], check=True)
