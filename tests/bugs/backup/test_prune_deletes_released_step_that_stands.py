"""`prune` spares a released step that an earlier rewind had moved aside. A restore may need it."""

from lab import Lab, expect
from lab.scripted import reboot


def test_prune_deletes_released_step_that_stands(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    export = ("export", "--to", "saved")
    cluster.put(0, b"unread")
    cluster.put(1, b"wanted")
    cluster.sluice(*export).must()
    cluster.sluice("rewind", "s", 1).must()
    cluster.put(1, b"a mistake", "--attempt", 1)
    cluster.sluice(*export).must()
    cluster.sluice("rewind", "s", 1).must()
    cluster.sluice("import", "s", "--from", "saved", "--restore", "--of-attempt", 0).must()
    assert cluster.sluice("get", "s", 1, "--observe", "-o", "-").out == b"wanted"
    cluster.release(1).must()
    for _ in range(2):
        cluster.sluice(*export).must()
        if trigger:
            cluster.sluice("prune", "--from", "saved").must()

    reboot(cluster)
    done = cluster.sluice("import", "--from", "saved", "--restore")
    expect(done.code == 0, done)
    assert cluster.sluice("get", "s", 1, "--observe", "-o", "-").out == b"wanted"
