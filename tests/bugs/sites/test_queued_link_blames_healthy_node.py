"""A put that lacks room ends as `unavailable`, and says that a healthy node does not answer, if its
own host's link has a long queue.

Trigger: another put of the same host has filled a slow link's queue, and this one's timeout is
shorter than a round trip through that.
Cause: src/client/gateway_link.cpp (Watch) leaves a gateway that has been silent for a second
although no other node answers either, and the error names that node. Tries::Explain
(src/client/tries.cpp) knows the true reason only if a gateway has given it during this call.
"""

import json
import socket

from lab import (
    MIB,
    Cluster,
    Lab,
    declaration,
    error_of,
    expect,
    filled,
    open_bug,
    shell,
    wait_until,
)
from lab.site import Host, add_switch
from sluice.errors import BackpressureError, RetryableError


@open_bug("queued_link_blames_healthy_node")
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
    expect(isinstance(error, BackpressureError) or "the node at" not in str(error), error)
