"""`import --restore` brings back a step that was aborted after the backup, although the cluster
knows of the abort, and exits with 0.

Trigger: steps are exported, the operator aborts one whose values are bad, the hosts reboot, and the
backup is restored. Readers get the bad step like any other, and nothing names it.
Cause: src/archive/restore.cpp (Discarded) sees that the step was aborted, and only excuses it. The
rewind then forgets the abort (`Apply` in src/core/rules/stream_rules.cpp, ForgetEndingsFrom), and
the import puts all that the folder lists.
"""

from lab import Lab, expect, open_bug
from lab.scripted import put_steps, read_all, reboot


@open_bug("restore_revives_aborted_step")
def test_restore_revives_aborted_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(4))
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("abort", "s", 2).must()
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    steps, _ = read_all(cluster)
    expect(2 not in steps, f"the reader got steps {steps} after {restore}")
    expect(restore.code != 0 or steps == [0, 1, 3], f"the reader got steps {steps}")
