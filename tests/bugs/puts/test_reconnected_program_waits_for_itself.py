"""A lone program that reconnects within a step goes on with that step."""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug

LAYOUT = sluice.Declaration([sluice.Array(name, "float64", 2) for name in "tu"], consumers={"g": 1})


def reconnect(lab: Lab, trigger: bool, closes_client: bool) -> None:
    lab.up("--nodes", 3)
    client = sluice.connect()
    writer = client.writer("s")
    writer.put(0, {"t": np.ones(2)}, LAYOUT, seal=False)
    if closes_client:
        client.close()
    if not trigger:
        writer.detach()
    again = sluice.connect().writer("s")
    error = error_of(lambda: again.put(0, {"u": np.ones(2)}, LAYOUT, timeout=15))
    expect(error is None, f"it cannot go on: {error!r}")


def test_reconnected_program_has_closed_its_client(lab: Lab, trigger: bool) -> None:
    reconnect(lab, trigger, closes_client=True)


@open_bug("reconnected_program_waits_for_itself")
def test_reconnected_program_waits_for_itself(lab: Lab, trigger: bool) -> None:
    """It keeps its old client and writer, and so makes the very calls of two copies of a model."""
    reconnect(lab, trigger, closes_client=False)


def test_writer_that_puts_after_its_clients_close_may_be_a_copy(lab: Lab) -> None:
    lab.up("--nodes", 3)
    with sluice.connect() as client:
        writer = client.writer("s")
    writer.put(0, {"t": np.ones(2)}, LAYOUT, seal=False)
    other = sluice.connect().writer("s")
    error = error_of(lambda: other.put(0, {"u": np.ones(2)}, LAYOUT, timeout=2))
    expect(error is not None, "two copies have made one step")
