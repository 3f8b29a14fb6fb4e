"""`sluice prune` deletes saved steps that `import --restore` has put back, if that was into another
cluster.

Trigger: steps are saved and rewound in one job, and restored in the next. The operator tidies the
folder, and the second cluster is then lost or discarded with the steps unread. The backup is gone
too. Restored into the first cluster, they are spared (the control). Only docs/internals/export.md
says "their own cluster".
Cause: `PruneStream` in src/archive/prune.cpp and rewound_steps.cpp (ImportedAgainIn) read only the
receipts of the cluster that was exported.
"""

from lab import Lab, expect, open_bug


@open_bug("prune_deletes_steps_restored_elsewhere")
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
