"""A put of 1 s that finds no room. The simulator's LongCallsTest has the same case."""

from lab import MIB, Cluster, Lab, expect, shell
from lab.site import Host, add_switch
from lab.steps import declaration, error_of, filled
from sluice.errors import BackpressureError


def test_short_put_misses_backpressure(lab: Lab) -> None:
    """The link, which is the client's alone, fills just before the put."""
    size = 16 * MIB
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
    shell("tc qdisc add dev sw1 root tbf rate 8mbit burst 128kb limit 16mb")
    moving = other.start_put(0, filled(size), declaration(size))
    error = error_of(lambda: held.put(1, filled(MIB), one_at_a_time, timeout=1))
    shell("tc qdisc del dev sw1 root")
    moving.wait()
    expect(isinstance(error, BackpressureError), error)
