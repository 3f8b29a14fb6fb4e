"""No reader gets a step untold that the lost voters may have ended (docs/guarantees.md).

Trigger: the steps are exported, and imported into a new cluster. That tells only a consumer's next.
"""

from lab import Cluster, Lab, expect, open_bug


@open_bug("import_drops_doubt")
def test_import_drops_doubt(lab: Lab, trigger: bool) -> None:
    old = lab.nodes(3, init=["--data-fragments", 1, "--parity", 2])
    old.start_all()
    old.put(0, b"kept")
    old.await_protected()
    old.wipe(0, 1)
    old.sluice("recover", "--accept-loss", "--gone", "0,1").must()
    old.start(3)
    old.start(4)
    old.await_protected(3)
    cluster: Cluster = old
    if trigger:
        assert "Exported" in old.sluice("export", "--to", "saved").text
        old.stop()
        cluster = lab.up("--nodes", 3, name="new")
        assert "Imported" in cluster.sluice("import", "--from", "saved").text
    expect("in doubt" in cluster.get(0).err, "the step came untold")
