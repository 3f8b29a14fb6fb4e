"""Nodes that have lost every ledger do not say that "0 of 0 nodes are up"."""

from lab import THREE, Lab, expect


def test_status_counts_no_nodes(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"lost")
    if trigger:
        cluster.wipe(*THREE)
        for node in THREE:
            cluster.start(node)
        cluster.await_refusal(*THREE)
    told = cluster.sluice("status", "--wait", 1)
    expect("0 of 0" not in told.text, told)
