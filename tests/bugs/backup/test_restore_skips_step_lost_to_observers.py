"""After a reboot, a restore brings back a step that `keep_newest` had kept, for observers alone.

Promise: a restore puts the steps from the first saved one that the cluster cannot give
(docs/export.md).

Trigger: a grid is kept for observers, and its one consumer has released it. In the control it has
no consumer.
"""

from lab import Lab, expect
from lab.scripted import reboot


def test_restore_skips_step_lost_to_observers(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    terms = ("--participants", 1, "--consumers", int(trigger), "--keep-newest")
    observe = ("get", "s", "latest", "--observe", "--wait", 10, "-o", "-")
    cluster.sluice("declare", "s", 0, "--bytes", 4, *terms).must()
    cluster.sluice("put", "s", 0, "--participant", 0, "--offset", 0, "-", stdin=b"grid").must()
    cluster.sluice("close", "s").must()
    if trigger:
        cluster.release(0).must()
    assert "step 0" in cluster.sluice("export", "--to", "saved").must().text
    assert cluster.sluice(*observe).out == b"grid"
    reboot(cluster)
    assert cluster.sluice(*observe).code == 6

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    got = cluster.sluice(*observe)
    expect(got.out == b"grid", f"after {restore}, an observer got {got}")
    assert restore.code == cluster.sluice("import", "--from", "saved", "--restore").code == 0
    if trigger:
        assert not list(cluster.connect().reader("s", "consumers"))
    cluster.put(1, b"next")
    assert cluster.steps() == [1]
