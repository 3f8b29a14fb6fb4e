"""A node that is started with no `--interface` lists an address at which the others can reach it.

Triggers: its last start had `--interface lo`, or its host has a new address and lets programs bind
to any. The control names the card, as the nodes' message advises.
"""

import pytest

from lab import Lab, eventually, expect
from lab.site import await_cluster, plug_hosts


@pytest.mark.parametrize("cause", ["lo", "ip_nonlocal_bind"])
def test_restart_keeps_unreachable_address(lab: Lab, trigger: bool, cause: str) -> None:
    hosts = plug_hosts(lab, {1: 1000})
    node, _, _ = (host.start_node() for host in hosts)
    cluster, host = await_cluster(lab), hosts[0]
    node.kill()
    node.wait()
    address = host.address(1)
    if cause == "lo":
        node = host.start_node("--interface", "lo")
        assert eventually(lambda: "127.0.0.1" in cluster.file.read_text())
        node.kill()
        node.wait()
    else:
        address = "10.1.0.77"
        host.shell(f"""
            echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind
            ip addr del {host.address(1)}/24 dev eth1
            ip addr add {address}/24 dev eth1
        """)
    host.start_node(*([] if trigger else ["--interface", "eth1"]))
    is_back = cluster.reaches(
        lambda now: f"{address}:" in str(now["nodes"][0]) and now["protected"], 20
    )
    expect(is_back, f"the node is not back at {address}: {host.log.read_text()}")
