"""A node that is given a link-local IPv6 card writes it into `cluster.json` in a form that nobody
can read. No new client can then use the running cluster, and no node can restart.

Trigger: a shared folder, and one node with `--interface eth1,fe80::1%eth1`. Restarting it without
that card does not help; the file must be edited by hand.
"""

from lab import Lab, eventually, expect
from lab.site import await_cluster, plug_hosts


def test_scoped_card_spoils_cluster_file(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000})
    second = "fe80::1" if trigger else "fd00::1"
    hosts[0].shell(f"ip addr add {second}/64 dev eth1 nodad")
    nodes = [host.start_node("--interface", "eth1") for host in hosts]
    cluster = await_cluster(lab)
    cluster.put(0, b"kept")
    nodes[0].terminate()
    nodes[0].wait()

    listed = cluster.file.read_text()
    node = hosts[0].start_node("--interface", f"eth1,{second}{'%eth1' if trigger else ''}")
    eventually(lambda: node.poll() is not None or cluster.file.read_text() != listed, seconds=10)
    got = cluster.get(0, wait=10)
    expect(got.out == b"kept", got.err)
