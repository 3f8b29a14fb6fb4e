"""There is room, but not where it is needed."""

import time
from functools import partial

from lab import MIB, Lab, Status, declaration, error_of, expect, filled, open_bug
from sluice.errors import BackpressureError


def flash_used(status: Status) -> int:
    return sum(node["flash_used"] for node in status["nodes"])


@open_bug("released_steps_keep_flash_full")
def test_released_steps_keep_flash_full(lab: Lab) -> None:
    """Released steps give their flash back, also beside a small stream that is not read."""
    cluster = lab.up("--nodes", 3, "--flash", "100MiB", "--threads", 1)
    client = cluster.connect()
    field, diagnostics = client.writer("field"), client.writer("diagnostics")
    for step in range(50):
        field.put(step, filled(2 * MIB), declaration(2 * MIB))
        diagnostics.put(step, filled(150_000), declaration(150_000))
        time.sleep(0.1)  # So that both streams spill side by side.
    cluster.await_status(lambda status: flash_used(status) > 50 * MIB)
    analysis = client.reader("field", "g")
    for step in range(50):
        analysis.release(step)
    # The diagnostics take 15 MiB, with their mirrors.
    freed = cluster.reaches(lambda status: flash_used(status) < 40 * MIB, 10)
    expect(freed, "the released steps' files stay")


@open_bug("no_room_to_repair_on_uneven_hosts")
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
