"""After `import --restore`, a stream that its model had closed is open again, so its readers never
reach the end.

Trigger: the last steps are exported before the model has closed the stream, and the hosts reboot
later. The cluster knows that the stream was closed, and that the folder has all its steps. The
restore exits with 0, and readers then wait for ever for a next step. `sluice close` is refused too,
until it names the attempt, which the restore does not print.
Cause: the restore's rewind opens the stream (`Apply` in src/core/rules/stream_rules.cpp), and
`StreamImport` in src/archive/import.cpp (End) closes it only if the export's record is closed.
"""

from lab import Lab, expect, open_bug
from lab.scripted import put_steps, read_all, reboot


@open_bug("restore_leaves_ended_stream_open")
def test_restore_leaves_ended_stream_open(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(3))
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("close", "s").must()
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    assert cluster.get(0).code == 6

    cluster.sluice("import", "--from", "saved", "--restore").must()
    steps, code = read_all(cluster)
    assert steps == [0, 1, 2]
    expect(code == 4, f"after the last step, `next` exits with {code} and not with 4")
