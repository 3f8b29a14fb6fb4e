"""A job's model starts before its import, which is refused. Nothing later tells of the missing
steps.

The folder has the unread steps 0 to 2. The model begins again at 0, and then goes on at 3.

Cause: `Lineage::IsOfOtherRun` in src/archive/lineage.cpp takes the folder for another run's, so no
debt is noted. `test_failed_import_invents_loss` makes the same calls with a wrong folder, and asks
for silence.

Rule: none in the code can tell the two. Either a refused import leaves a debt that an operator can
waive, or the manual says that only its exit code tells.
"""

from lab import KIB, Lab, expect, noise, open_bug
from lab.scripted import read_all


@open_bug("export_forgets_refused_import")
def test_export_forgets_refused_import(lab: Lab, trigger: bool) -> None:
    earlier = lab.up("--nodes", 3, name="earlier")
    for number in range(3):
        earlier.put(number, noise(KIB, number))
    earlier.sluice("export", "--to", "saved").must()

    cluster = lab.up("--nodes", 3)
    if trigger:
        cluster.put(0, noise(KIB, 100))
    assert (cluster.sluice("import", "--from", "saved").code != 0) == trigger
    cluster.put(3, noise(KIB, 103))
    cluster.sluice("close", "s").must()
    exported = cluster.sluice("export", "--to", "next")
    steps, _ = read_all(cluster)
    expect(exported.code != 0 or steps == [0, 1, 2, 3], f"{exported}, with the steps {steps}")
