"""A backup is whole without the steps that no group took."""

import numpy as np

import sluice
from lab import Lab, expect


def test_thin_subscription_cannot_be_restored(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.sluice("subscribe", "s", "maps", "--every", 2 if trigger else 1).must()
    with cluster.connect().writer("s") as model:
        for step in range(5):
            model.put(
                step, {"a": np.ones(4)}, sluice.Declaration([sluice.Array("a", "float64", 4)])
            )
    saved = cluster.steps()
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("subscribe", "other", "any").must()  # It returns once the ledger is on disk.
    cluster.reboot()
    cluster.await_protected()
    assert not cluster.steps()

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    expect(
        restored.code == 0 and cluster.steps() == saved,
        f"the folder has all that was due, but: {restored}",
    )
