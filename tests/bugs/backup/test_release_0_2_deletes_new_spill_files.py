"""Release 0.2.0, started by mistake on an upgraded cluster, deletes every spill file before it
refuses, so the steps on flash are lost.

Trigger: one `sluice up` or `sluice node --state-dir` of the old program after an upgrade from
0.2.0: an old $PATH or service file, or a try at going back, which docs/upgrading.md says is refused
harmlessly. It exits with 1, about `ledger.copy`. The new release then starts, and the steps that
were only on flash give `data_lost`. After a reboot that is every durable step.
Cause: src/launch/node_folder.cpp (DocumentOf) keeps old releases out by leaving `machine` out of
`node.json`. That stops 0.1.0 and 0.3.0, but 0.2.0 gives a missing field its default and goes on. It
rewrites the record, and clears the flash folder of the files whose names have a mark, before it
reads the ledger's copy. The project's test only compares version numbers, and runs no old program.
"""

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
    open_bug,
    release,
    run,
    wait_until,
)

STEPS = range(24)


@open_bug("release_0_2_deletes_new_spill_files")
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
