"""In the next job, a restore after a reboot finds the folder's released steps.

Promise (O49, docs/export.md): a restore rewinds if the folder has a sound copy of every live or
released step that the rewind would discard. Only what is gone is called lost.
Trigger: all hosts of the cluster that imported the folder reboot. In the control only three do.
"""

from lab import MIB, Lab, expect, noise
from lab.scripted import reboot


def test_salvage_hides_released_steps_of_import(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="job-1")
    for step in range(4):
        first.put(step, noise(MIB, step))
    first.sluice("export", "--to", "saved").must()
    assert first.gives(2, noise(MIB, 2))
    first.release(2).must()
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 5, name="job-2")
    second.sluice("import", "--from", "saved").must()
    if trigger:
        reboot(second)
    else:
        second.lose_every_step()
    restored = second.sluice("import", "--from", "saved", "--restore")
    expect(restored.code == 0 and second.steps() == [0, 1, 2, 3], restored)
