"""A restore that leaves steps lost exits with 6, and consumers are told of those.

Trigger: the nodes still ran release 0.4.0 when they salvaged the ledger.
"""

from lab import SLUICE, Lab, LocalCluster, expect, program_of
from lab.commands import Outcome
from lab.scripted import put_steps


def restore_older_backup(lab: Lab, *, salvaged_by_0_4: bool) -> tuple[LocalCluster, Outcome]:
    cluster = lab.up("--nodes=3", program=program_of("0.4.0"))
    put_steps(cluster, range(2))
    cluster.sluice("export", "--to", "saved").must()
    put_steps(cluster, range(2, 4))
    cluster.sluice("subscribe", "other", "any").must()  # It returns once the ledger is on disk.
    if salvaged_by_0_4:
        cluster.reboot()
        cluster.await_status(lambda now: now["streams"][-1]["lost_from"] is not None)
        cluster.upgrade()
    else:
        cluster.power_off()
        cluster.program = SLUICE
        cluster.up()
    cluster.await_protected()
    restored = cluster.sluice("import", "--from", "saved", "--restore")
    assert cluster.steps() == [0, 1]
    return cluster, restored


def test_restore_of_earlier_salvage_claims_success(lab: Lab, trigger: bool) -> None:
    _, restored = restore_older_backup(lab, salvaged_by_0_4=trigger)
    expect(restored.code == 6, restored)


def test_consumers_hear_what_an_earlier_salvage_lost(lab: Lab) -> None:
    cluster, _ = restore_older_backup(lab, salvaged_by_0_4=True)
    cluster.sluice("close", "s", "--attempt", 1).must()
    told = cluster.sluice("next", "s", "--consumer", 0)
    expect((told.code, told.text.strip()) == (6, "2"), told)
