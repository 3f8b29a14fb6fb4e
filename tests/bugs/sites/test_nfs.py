"""The shared folder is on a mock of NFS, where a name that was missing stays so."""

import os
from pathlib import Path

from lab import SLUICE, Cluster, Lab, expect, run, wait_until


def test_nfs_hides_cluster_file(lab: Lab) -> None:
    mock = lab.folder / "nfs.so"
    source = Path(__file__).with_name("nfs_lookups.cpp")
    run("c++", "-std=c++20", "-shared", "-fPIC", "-o", mock, source).must()
    cluster = lab.use(Cluster(lab.folder / "shared"))
    cluster.folder.mkdir()
    on_nfs = {"LD_PRELOAD": str(mock), "NFS_FOLDER": str(cluster.folder)}

    size = ["--bytes", 1, "--participants", 1, "--consumers", 1]
    client = lab.spawn(SLUICE, "declare", "s", 0, *size, env=os.environ | on_nfs)
    for node in (1, 0, 2):
        meeting = ["--dir", cluster.folder, "--nodes", 3, "--id", node]
        options = ["--memory=64MiB", "--interface=lo"]
        lab.spawn(SLUICE, "node", *meeting, *options, env=os.environ | on_nfs)
        wait_until((cluster.folder / f"node-{node}" / "node.json").exists, "the node's record")
    cluster.sluice("wait", "--dir", cluster.folder, "--wait", 60, env=on_nfs).must()
    expect(client.wait() == 0, "a client that was waiting never saw the cluster's file")
