"""A restore serves no step that a writer replaced while the nodes still ran release 0.4.0."""

from lab import MIB, Lab, LocalCluster, expect, noise, program_of


def upgrade(cluster: LocalCluster) -> None:
    cluster.upgrade()
    cluster.await_protected()


def test_restore_after_upgrade_revives_replaced_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes=5", program=program_of("0.4.0"))
    for step in range(4):
        cluster.put(step, noise(MIB, step))
    cluster.sluice("export", "--to", "saved").must()
    if not trigger:
        upgrade(cluster)
    cluster.sluice("rewind", "s", 2).must()
    cluster.put(2, noise(MIB, 102), "--attempt", 1)
    if trigger:
        upgrade(cluster)

    cluster.lose_every_step()
    assert cluster.sluice("import", "--from", "saved", "--restore").code == 6
    restored = cluster.sluice("import", "--from", "saved", "--restore", "--skip-gaps")
    expect(
        2 not in cluster.steps() or not cluster.gives(2, noise(MIB, 2)),
        f"the replaced step 2 is back, after {restored}",
    )
