"""Large puts among nodes whose free memory differs."""

from lab import MIB, PATIENCE, Lab, Nodes, declaration, error_of, expect, filled
from sluice import Writer


def fill_uneven_nodes(lab: Lab) -> tuple[Nodes, Writer]:
    """Two nodes are left with 24 MiB free, and two with 9."""
    cluster, small = lab.nodes(4), 4 * MIB
    for roomy in (0, 1):
        cluster.start(roomy, "--memory", "80MiB")
    cluster.start_all()
    client = cluster.connect()
    ice, ocean = client.writer("ice"), client.writer("ocean")
    ice.put(0, filled(10), declaration(10))
    client.reader("ice", "g").release(0)
    for step in range(12):
        ocean.put(step, filled(small), declaration(small))
    return cluster, ice


def test_a_put_that_fits_only_in_narrow_stripes_is_stored(lab: Lab) -> None:
    _, ice = fill_uneven_nodes(lab)
    ice.put(1, filled(28 * MIB), declaration(28 * MIB), timeout=2 * PATIENCE)


def test_admitted_put_waits_without_flash(lab: Lab) -> None:
    """A step that has been given room can be put with no release."""
    cluster, ice = fill_uneven_nodes(lab)
    large = 34 * MIB
    error = error_of(lambda: ice.put(1, filled(large), declaration(large), timeout=5))
    (state,) = (step["state"] for step in cluster.status()["buffers"] if step["stream"] == "ice")
    expect(error is None or state == "waiting", error)
