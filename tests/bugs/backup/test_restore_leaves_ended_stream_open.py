"""A whole restore closes a stream again that was closed when its steps were lost."""

from lab import Lab, expect
from lab.scripted import put_steps, read_all, reboot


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
