"""A call that times out in its own host's queue does not blame a healthy node."""

import json
import re
import socket

from lab import (
    MIB,
    Cluster,
    Lab,
    declaration,
    error_of,
    expect,
    filled,
    shell,
    wait_until,
)
from lab.site import Host, add_switch
from sluice.errors import RetryableError


def test_queued_link_blames_healthy_node(lab: Lab, trigger: bool) -> None:
    add_switch(1)
    for host in (Host(lab, number) for number in range(3)):
        host.plug(1)
        host.start_node()
    cluster = lab.use(Cluster(lab.folder / "shared"))
    cluster.await_protected(3)
    client = cluster.connect()
    held, other = client.writer("s"), client.writer("other")
    one_at_a_time = declaration(MIB, queue_limit=1)
    held.put(0, filled(MIB), one_at_a_time)
    other.put(0, filled(8 * MIB), declaration(8 * MIB))
    if trigger:
        shell("tc qdisc add dev sw1 root tbf rate 1mbit burst 128kb limit 16mb")
        other.start_put(1, filled(8 * MIB), declaration(8 * MIB))

        def queued() -> int:
            """Adds to the queue, since the put's budget may have shrunk below what is needed."""
            with socket.socket(type=socket.SOCK_DGRAM) as more:
                more.sendto(bytes(30_000), (host.address(1), 9))
            return int(json.loads(shell("tc -j -s qdisc show dev sw1"))[0]["backlog"])

        wait_until(lambda: queued() > 400_000, "three seconds of bytes in the queue")
    error = error_of(lambda: held.put(1, filled(MIB), one_at_a_time, timeout=1.5))
    assert isinstance(error, RetryableError)
    expect(not re.search(r"the node at \S+ does not answer", str(error)), error)
