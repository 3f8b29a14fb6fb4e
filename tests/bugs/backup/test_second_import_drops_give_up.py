"""An import tells consumers of the steps that their group gave up, or refuses."""

from lab import Cluster, Lab, declaration, expect, filled

INCOMPLETE = 3
GROUP = {"consumers": 2}


def move(old: Cluster, new: Cluster) -> None:
    old.sluice("export", "--to", "saved").must()
    new.sluice("import", "--from", "saved").must()


def test_second_import_drops_give_up(lab: Lab, trigger: bool) -> None:
    """Trigger: the new cluster has had an earlier export of the same attempt."""
    old, new = lab.up(name="old"), lab.up(name="new")
    model = old.connect().writer("s")
    layout = declaration(1, consumers=GROUP)
    model.put(0, filled(1, 0), layout)
    if trigger:
        move(old, new)
    old.connect().declare("s", 1, declaration(1, consumers=GROUP, fill_timeout=0.01))
    assert old.sluice("get", "s", 1, "--consumer", 0, "-o", "-").code == INCOMPLETE
    old.sluice("release", "s", 1, "--consumer", 0).must()
    model.put(2, filled(1, 2), layout)
    model.detach()

    old.sluice("export", "--to", "saved").must()
    imported = new.sluice("import", "--from", "saved")
    if trigger and imported.code == 1:
        expect("give-up" in imported.err and new.steps() == [0], imported)
        new = lab.up(name="third")
        move(old, new)
    new.sluice("release", "s", 0, "--consumer", 1).must()
    told = new.sluice("next", "s", "--consumer", 1)
    expect(told.code == INCOMPLETE, f"consumer 1 is not told of step 1: {told}")

    new.sluice("release", "s", 1, "--consumer", 1).must()
    repeated = new.sluice("import", "--from", "saved")
    expect(repeated.code == 0, repeated)
