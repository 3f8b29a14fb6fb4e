"""Release 0.2.0, started by mistake on an upgraded cluster, deletes no spill file."""

import json
import os
import signal

from lab import (
    MIB,
    Lab,
    LocalCluster,
    await_exit,
    expect,
    noise,
    release,
    run,
    wait_until,
)

STEPS = range(24)


def test_release_0_2_deletes_new_spill_files(lab: Lab, trigger: bool) -> None:
    old = release("0.2.0") / "bin/sluice"
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    run(old, "up", "--dir", cluster.folder, "--memory", "64MiB", "--flash", "300MiB").must()

    status = json.loads(run(old, "status", "--json").must().out)
    for node in status["nodes"]:
        os.kill(node["pid"], signal.SIGTERM)
    await_exit(node["pid"] for node in status["nodes"])
    cluster.up()  # The upgrade.
    for step in STEPS:
        cluster.put(step, noise(4 * MIB, step))
    cluster.kill(how=signal.SIGTERM)

    if trigger:
        assert run(old, "up", "--dir", cluster.folder, "--wait", 10).code == 1
        logs = list(cluster.folder.glob("node-*/crash.log"))
        wait_until(lambda: all(log.read_text() for log in logs), "every old node to refuse")
    cluster.up()
    lost = [step for step in STEPS if not cluster.gives(step, noise(4 * MIB, step), wait=5)]
    expect(not lost, f"steps {lost} are lost")
