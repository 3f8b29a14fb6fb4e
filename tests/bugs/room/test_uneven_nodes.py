"""Large puts among nodes whose free memory differs."""

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug


@open_bug("admitted_put_waits_without_flash")
def test_admitted_put_waits_without_flash(lab: Lab) -> None:
    """A step that has been given room can be put with no release."""
    cluster, small, large = lab.nodes(4), 4 * MIB, 34 * MIB
    for roomy in (0, 1):
        cluster.start(roomy, "--memory", "80MiB")
    cluster.start_all()
    client = cluster.connect()
    ice, ocean = client.writer("ice"), client.writer("ocean")
    ice.put(0, filled(10), declaration(10))
    client.reader("ice", "g").release(0)
    for step in range(12):
        ocean.put(step, filled(small), declaration(small))

    error = error_of(lambda: ice.put(1, filled(large), declaration(large), timeout=5))
    (state,) = (step["state"] for step in cluster.status()["buffers"] if step["stream"] == "ice")
    expect(error is None or state == "waiting", error)
