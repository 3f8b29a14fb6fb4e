"""There is room, but not where it is needed."""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled
from sluice.errors import BackpressureError


def test_no_room_to_repair_on_uneven_hosts(lab: Lab) -> None:
    """A backlog leaves room to rebuild a host, also if hosts have different numbers of nodes."""
    cluster = lab.up("--nodes", 10, "--hosts", "a,b,c,d,e,f", "--threads", 1)
    writer = cluster.connect().writer("s")
    step, declared = 0, declaration(4 * MIB)
    while not (full := error_of(partial(writer.put, step, filled(4 * MIB), declared, timeout=3))):
        step += 1
    assert isinstance(full, BackpressureError)
    cluster.kill(*(node["id"] for node in cluster.nodes() if node["host"] == "a"))
    expect(cluster.reaches(lambda status: status["protected"], 25), "it stays unprotected")
