"""A plain `sluice import` puts back steps that a rewind in this very cluster has discarded, and
exits with 0.

Trigger: a job imports, rewinds to its checkpoint, and repeats the import, as a restarted script
does. No export lies between. Readers get the discarded steps as the new attempt's, and the
restarted model gets `conflict` for them. The same happens in the cluster that the export came from.
For --restore, see restore_serves_replaced_attempt.
Cause: src/archive/lineage.cpp (FirstMixture) knows that the step was discarded (DiscardedFrom), but
refuses only if a writer's step lies between.
"""

from lab import Lab, expect, open_bug
from lab.scripted import put_steps


@open_bug("import_revives_rewound_steps")
def test_import_revives_rewound_steps(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    put_steps(old, range(4))
    old.sluice("export", "--to", "saved").must()
    new.sluice("import", "--from", "saved").must()
    new.sluice("rewind", "s", 2).must()
    if trigger:
        new.sluice("import", "--from", "saved")

    expect(new.steps() == [0, 1], f"after a rewind to step 2, the cluster has steps {new.steps()}")
