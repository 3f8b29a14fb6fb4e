"""A step that was aborted after the backup stays aborted."""

from lab import Lab, expect
from lab.scripted import put_steps, read_all, reboot


def test_restore_revives_aborted_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(4))
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("abort", "s", 2).must()
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore").must()
    cluster.sluice("import", "--from", "saved", "--restore").must()
    steps, _ = read_all(cluster)
    expect(steps == [0, 1, 3], f"the reader got steps {steps} after {restore}")
