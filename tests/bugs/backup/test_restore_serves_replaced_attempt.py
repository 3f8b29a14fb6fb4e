"""`import --restore` puts back the steps of an attempt that the model had since rewound and
replaced, and exits with 0.

Trigger: a backup is taken, the model blows up, is rewound to step 3 and puts better values, and the
hosts reboot before the next backup. The restore puts the blown-up steps 3 to 5, and readers get
them as the newest attempt's, with no `data_lost` and no note. The cluster's record still shows that
rewind.
Cause: src/archive/lineage.cpp (FirstMixture) looks for a later attempt's step only among those that
are live or freed, and the salvage has dropped them. src/archive/restore.cpp asks DiscardedFrom only
about freed steps.
"""

from lab import Lab, expect, open_bug
from lab.scripted import data, put_steps, reboot


@open_bug("restore_serves_replaced_attempt")
def test_restore_serves_replaced_attempt(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(6))
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("rewind", "s", 3).must()
    cluster.put(3, b"the better values", "--attempt", 1)
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    cluster.sluice("next", "s", "--consumer", 0, "--wait", 3)
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    assert restore.code != 0 or cluster.gives(0, data(0))
    expect(
        not cluster.gives(3, data(3), wait=3), f"step 3 has the discarded values after {restore}"
    )
