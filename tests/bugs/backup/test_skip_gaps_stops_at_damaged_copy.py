"""One damaged copy in a backup keeps `--restore --skip-gaps` from restoring the steps before it.

Promise (docs/export.md, Restoring steps): if the folder has no sound copy of a step that has been
freed or lost, `--skip-gaps` restores the other steps and exits with 6. No export can mend that
copy, and the manual forbids a rewind by hand.
Trigger: the files of step 2 are gone from the folder, and the cluster has freed or lost the step.
Cause: `RewindToRestore` in src/archive/restore.cpp gives up whenever `VerifySaved` fails. Only a
step that the index lacks can become a gap.
"""

import shutil

import pytest

from lab import MIB, Lab, expect, noise, open_bug


@open_bug("skip_gaps_stops_at_damaged_copy")
@pytest.mark.parametrize("fate", ["freed", "lost"])
def test_skip_gaps_stops_at_damaged_copy(lab: Lab, trigger: bool, fate: str) -> None:
    cluster = lab.up("--nodes", 5)
    for step in range(4):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "saved").must()
    if fate == "freed":
        cluster.release(2).must()
        cluster.sluice("export", "--to", "saved").must()
    if trigger:
        shutil.rmtree(lab.folder / "saved/s/2/bytes")

    cluster.reboot(*cluster.two_holders())
    cluster.await_status(lambda now: {step["state"] for step in now["buffers"]} == {"lost"})
    restored = cluster.sluice("import", "--from", "saved", "--restore", "--skip-gaps")
    states = {step["step"]: step["state"] for step in cluster.status()["buffers"]}
    expect({0, 1, 3} <= states.keys() and "lost" not in states.values(), f"{states}: {restored}")
