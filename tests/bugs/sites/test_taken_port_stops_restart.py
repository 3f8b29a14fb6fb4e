"""A node that chose its own port does not restart if another program has meanwhile drawn that port,
though it could take any other. Its data is out of reach, and the cluster stays unprotected.

Trigger: a shared folder and default ports. The port is an ephemeral one, so while the node is down
any listener or connection on its host may be given it, such as one of a restarted model's MPI
ranks. A hundred of those make that about 1 in 140 for each host. The message does not name
`--control-port`.
"""

import socket

from lab import SLUICE, Cluster, Lab, eventually, expect


def test_taken_port_stops_restart(lab: Lab, trigger: bool) -> None:
    cluster = lab.use(Cluster(lab.folder / "shared"))
    command = [SLUICE, "node", "--dir", cluster.folder, "--nodes", 3, "--memory", "64MiB"]
    nodes = [lab.spawn(*command, "--interface", "lo", "--id", number) for number in range(3)]
    cluster.sluice("wait", "--dir", cluster.folder).must()
    cluster.put(0, b"kept")
    port = int(cluster.status()["nodes"][0]["address"].split(":")[1])
    nodes[0].kill()
    nodes[0].wait()

    with socket.create_server(("", port if trigger else 0)):
        node = lab.spawn(*command, "--interface", "lo", "--id", 0)

        def has_rejoined() -> bool:
            now = cluster.status()
            return bool(now["protected"] and now["nodes"][0]["pid"] == node.pid)

        eventually(lambda: node.poll() is not None or has_rejoined())
        expect(has_rejoined(), f"the node did not come back; its exit code is {node.poll()}")
