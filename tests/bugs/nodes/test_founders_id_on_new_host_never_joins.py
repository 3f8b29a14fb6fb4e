"""A new host that takes a drained founder's id runs for ever, and never joins.

Right: it joins, or exits and says that this id is tied to the founder's address. With a fresh id,
which is the control, it joins. Got: it calls itself by the drained founder's address, and stays
out. The status and every node's log blame NAT and firewalls, and advise `--advertise`, which is
overridden too.

Cause: `NodeProcess::Bind` (src/launch/node_process.cpp) takes the address from `founders` for any
id below their number, whether or not the file still lists that founder. `Rack` does the same with
the hosts file's rack.

The rule: what the cluster file says of a founder holds only while it lists that founder.
"""

from lab import Lab, Network, eventually, expect, open_bug

NEW_HOST = 10


@open_bug("founders_id_on_new_host_never_joins")
def test_founders_id_on_new_host_never_joins(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(4, network=network)
    cluster.start_all()
    cluster.sluice("drain", 0).must()

    address = network.address(NEW_HOST)
    node = lab.spawn(
        *(*network.on(NEW_HOST), cluster.program, "node", "--cluster", cluster.file),
        *("--id", 0 if trigger else 4, "--host", "new", "--interface", address),
        *("--advertise", address, "--state-dir", "state", "--memory", "64MiB", "--threads", 1),
    )
    expect(
        eventually(lambda: node.poll() is not None or len(cluster.status()["nodes"]) == 4, 25),
        f"it neither joins nor exits: {cluster.status()['network_troubles']}",
    )
