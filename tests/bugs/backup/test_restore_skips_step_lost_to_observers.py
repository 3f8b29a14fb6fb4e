"""After a reboot, `import --restore` exits with 0 and leaves out a saved step that `keep_newest`
had kept, though observers get `data_lost` for it. It says that the step "has been freed since".

Promise: a restore puts the steps from the first saved one that the cluster cannot give
(docs/export.md).

Trigger: a grid is kept for observers, and its one consumer has released it. In the control it has
no consumer.

Cause: `FreeWhatOnlyObserversLose` enters the step among the freed ones, and only `NewestToObserve`
reads `lost_to_observers`. So an observer's `Open` of it gives `already_freed`, too.
"""

from lab import Lab, expect, open_bug
from lab.scripted import reboot


@open_bug("restore_skips_step_lost_to_observers")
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
