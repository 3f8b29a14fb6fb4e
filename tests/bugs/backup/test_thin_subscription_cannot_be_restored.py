"""`import --restore` refuses a complete backup if the stream's only subscriber takes every second
step.

Trigger: a model that names no consumers, a subscriber with `every`, an export, and a reboot of all
hosts. The import exits with 6, since "the folder lacks its step 1", which no group took, so no
export can ever have it. A rewind by hand gets around that.
Cause: src/archive/restore.cpp (Discarded) wants a copy of every freed step, even of one that was
freed before the export.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug("thin_subscription_cannot_be_restored")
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
