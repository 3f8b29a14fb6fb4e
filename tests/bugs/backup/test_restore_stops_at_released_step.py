"""`import --restore` rewinds the stream and then puts nothing back, if a consumer has released even
one step since the backup.

Trigger: the manual's own recovery, in the usual case: steps 0 to 5 are exported, the analysis goes
on and releases step 0, and the hosts reboot. The restore rewinds to step 1, which also discards any
later step that had survived on flash, and exits with 1 for step 0, "which has no receipt". Every
repeat does the same. Its message advises a rewind, which makes consumers discard good results, or
--skip-gaps, which also passes real gaps and never exits with 0. If the model starts now, steps 1 to
5 are never read.
Cause: `StreamImport` in src/archive/import.cpp (Rewind) leaves `at_` at the folder's first step,
and src/archive/step_import.cpp (Skip) knows a freed step only by an import's receipt, although the
export is from this very cluster and attempt.
"""

from lab import Lab, expect, open_bug
from lab.scripted import data, put_steps, reboot


@open_bug("restore_stops_at_released_step")
def test_restore_stops_at_released_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(6))
    cluster.sluice("export", "--to", "saved").must()
    if trigger:
        cluster.release(0).must()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    held = cluster.steps()
    expect(set(range(1, 6)) <= set(held), f"the cluster has steps {held} after {restore}")
    cluster.sluice("next", "s", "--consumer", 0)
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    expect(all(cluster.gives(step, data(step)) for step in range(1, 6)), "a step is wrong")
