"""`--restore --skip-gaps` passes a damaged copy, and consumers are told of its loss.

Promise (docs/export.md, Restoring steps): if the folder has no sound copy of a step that has been
freed or lost, `--skip-gaps` restores the other steps and exits with 6. No export can mend that
copy, and the manual forbids a rewind by hand.
Trigger: the files of step 2 are gone from the folder, and the cluster has freed or lost the step.
"""

import shutil

import pytest

from lab import MIB, Lab, error_of, expect, noise
from lab.scripted import reboot
from sluice.errors import DataLostError


@pytest.mark.parametrize("fate", ["freed", "lost", "salvaged"])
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

    if fate == "salvaged":
        reboot(cluster)
    else:
        cluster.lose_every_step()
    restored = cluster.sluice("import", "--from", "saved", "--restore", "--skip-gaps")
    states = {step["step"]: step["state"] for step in cluster.status()["buffers"]}
    expect({0, 1, 3} <= states.keys() and "lost" not in states.values(), f"{states}: {restored}")
    news = error_of(cluster.connect().reader("s", "consumers").next)
    expect(restored.code == 6 and isinstance(news, DataLostError), f"{news!r}, after {restored}")
