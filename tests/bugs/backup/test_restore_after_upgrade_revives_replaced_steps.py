"""A restore serves no step that a writer replaced while the nodes still ran release 0.4.0."""

import signal

from lab import MIB, PATIENCE, Lab, LocalCluster, expect, noise, release, run


def upgrade(cluster: LocalCluster) -> None:
    cluster.kill(how=signal.SIGTERM)
    cluster.up()
    cluster.await_protected()


def test_restore_after_upgrade_revives_replaced_steps(lab: Lab, trigger: bool) -> None:
    old = release("0.4.0") / "bin/sluice"
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    run(
        old, "up", "--dir", cluster.folder, "--nodes=5", "--memory=64MiB", "--wait", PATIENCE
    ).must()
    for step in range(4):
        cluster.put(step, noise(MIB, step))
    run(old, "export", "--cluster", cluster.folder, "--to", "saved").must()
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
