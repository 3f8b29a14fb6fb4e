"""What follows a restore."""

from pathlib import Path

from lab import Lab, expect
from lab.scripted import put_steps, reboot

RESTORE = ("import", "--from", "saved", "--restore")


def test_second_restore_serves_replaced_steps(lab: Lab) -> None:
    """The first restore stops at step 2, and the model goes on there with other values."""
    cluster = lab.up()
    put_steps(cluster, range(4))
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    Path("saved/s/2").rename("away")
    assert cluster.sluice(*RESTORE).code != 0
    Path("away").rename("saved/s/2")
    cluster.put(2, b"other values", "--attempt", 1)
    cluster.reboot()

    again = cluster.sluice(*RESTORE)
    expect(cluster.steps() == [0, 1], f"it has steps {cluster.steps()} after {again}")
    expect(again.code == 6 and "--of-attempt 0" in again.err, again)


def test_whole_restore_reports_restored_steps_lost(lab: Lab) -> None:
    """Only the numbers between the last restored step and the model's next are in doubt."""
    cluster = lab.up()
    put_steps(cluster, range(0, 30, 10))
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    cluster.sluice(*RESTORE).must()
    cluster.put(30, b"next", "--attempt", 1)

    (stream,) = (each for each in cluster.status()["streams"] if each["name"] == "s")
    expect((stream["lost_from"], stream["resumed_at"]) == (21, 30), stream)
