"""A subscription that begins before a lost step is told of it, whatever was lost since."""

from lab import THREE, Lab, Nodes, expect


def reboot(cluster: Nodes, name: str) -> None:
    cluster.sluice("subscribe", name, "g").must()  # A new subscription waits for the disks.
    cluster.power_off(*THREE)
    cluster.start_all()


def test_second_loss_hides_first_from_subscriber(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(3):
        cluster.put(step, b"old")
    reboot(cluster, "first")
    assert cluster.sluice("next", "s", "--consumer", 0).code == 6
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    cluster.put(3, b"new", "--attempt", cluster.sluice("rewind", "s", 3).text.strip())
    if trigger:
        reboot(cluster, "second")

    joined = cluster.sluice("subscribe", "s", "late", "--from", 0)
    if joined.code != 0:
        assert "step" in joined.err
        return
    told = cluster.sluice("next", "s", "--group", "late", "--consumer", 0, "--wait", 5)
    expect(
        told.code == 6 and int(told.text) <= int(joined.text),
        f"it was to miss nothing from step {int(joined.text)}, and hears: {told.err}",
    )
