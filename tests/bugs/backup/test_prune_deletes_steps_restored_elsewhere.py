"""A prune spares the steps that were restored into another cluster."""

from lab import Lab, expect


def test_prune_deletes_steps_restored_elsewhere(lab: Lab, trigger: bool) -> None:
    cluster = lab.up(name="first")
    for step in range(3):
        cluster.put(step, b"kept")
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("rewind", "s", 1).must()
    cluster.sluice("export", "--to", "saved").must()

    if trigger:
        cluster = lab.up(name="second")
    cluster.sluice("import", "--from", "saved", "--restore").must()
    assert cluster.steps() == [0, 1, 2]
    pruned = cluster.sluice("prune", "--from", "saved")

    third = lab.up(name="third")
    third.sluice("import", "--from", "saved", "--restore")
    expect(
        third.steps() == [0, 1, 2], f"the folder has only the steps {third.steps()} after {pruned}"
    )
