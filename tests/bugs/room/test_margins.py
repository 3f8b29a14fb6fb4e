"""A drain, and each stream's oldest step, go before every margin."""

import time
from functools import partial
from itertools import count

from lab import MIB, SLUICE, Lab, declaration, error_of, expect, filled
from sluice.errors import BackpressureError


def test_removal_stalls_fitting_step(lab: Lab) -> None:
    """A step that has room while a node is dead still has it once that node is removed."""
    cluster, size = lab.up("--nodes", 5), 38 * MIB
    client = cluster.connect()
    ice = client.writer("ice")
    ice.put(0, filled(size), declaration(size))
    client.reader("ice", "g").release(0)
    ocean, step = client.writer("ocean"), 0
    put = partial(ocean.put, pieces=filled(2 * MIB), declaration=declaration(2 * MIB), timeout=2)
    while not isinstance(error := error_of(partial(put, step)), BackpressureError):
        step += error is None
    cluster.kill(1)
    cluster.await_status(lambda now: now["protected"] and now["nodes"][1]["state"] == "dead")
    cluster.sluice("remove", 1).must()

    put = partial(ice.put, 1, filled(size), declaration(size), timeout=15)
    expect(error_of(put) is None, "it waits for a margin")


def test_drain_starved_by_new_steps(lab: Lab) -> None:
    """Every step is striped over all four nodes, and analysis is always one behind."""
    cluster = lab.up("--nodes", 3, "--parity", 2)
    cluster.sluice("add", "--dir", cluster.folder).must()
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    writer.put(0, filled(MIB), declaration(MIB))
    drain = lab.spawn(SLUICE, "drain", 0, "--wait", 30)
    for step in count():
        if drain.poll() is not None:
            break
        writer.put(step + 1, filled(MIB), declaration(MIB))
        reader.release(step)
        time.sleep(0.2)
    expect(drain.wait() == 0, "the drain never began")
