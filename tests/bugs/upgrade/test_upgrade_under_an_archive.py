"""The nodes are upgraded under a running archive of release 0.4.0, and the model then rewinds."""

import signal

import numpy as np

from lab import (
    PATIENCE,
    Lab,
    LocalCluster,
    declaration,
    expect,
    filled,
    release,
    run,
    wait_until,
)
from lab.archives import opened


def test_upgrade_stops_running_archive(lab: Lab) -> None:
    old = release("0.4.0") / "bin/sluice"
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    run(old, "up", "--dir", cluster.folder, "--memory=64MiB", "--wait", PATIENCE).must()
    words = ["archive", "s", "--group", "g", "--to", "out"]
    archive = lab.spawn(old, *words)
    client = cluster.connect()
    first = client.writer("s")
    for step in range(4):
        first.put(step, filled(64, step), declaration(64))
    first.detach()
    wait_until(lambda: not cluster.steps(), "the archive to release its steps")

    cluster.kill(how=signal.SIGTERM)
    cluster.up()
    client.rewind("s", 2)
    with client.writer("s") as writer:
        for step in range(2, 5):
            writer.put(step, filled(64, 10 + step), declaration(64))
    code = archive.wait(PATIENCE)
    assert cluster.steps() == ([2, 3, 4] if code else [])

    cluster.sluice(*words).must()
    assert np.array_equal(opened()["a"], [filled(64, value)["a"] for value in (0, 1, 12, 13, 14)])
    expect(code == 0, f"the running archive exited with {code}")
