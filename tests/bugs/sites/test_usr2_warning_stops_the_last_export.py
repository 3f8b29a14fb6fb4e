"""A job that is warned of its time limit by a signal to all its steps can still export."""

import signal
import time

from lab import PATIENCE, SLUICE, Cluster, Lab, expect


def test_usr2_warning_stops_the_last_export(lab: Lab, trigger: bool) -> None:
    cluster = lab.use(Cluster(lab.folder / "shared"))
    place = ["--dir", cluster.folder, "--run", 7]
    words = [SLUICE, "node", *place, "--nodes", 3, "--memory=64MiB", "--interface=lo"]
    nodes = [lab.spawn(*words, "--id", node) for node in range(3)]
    cluster.sluice("wait", *place, "--wait", PATIENCE).must()
    cluster.put(0, b"unread")

    for node in nodes:
        node.send_signal(signal.SIGUSR1)
        if trigger:
            node.send_signal(signal.SIGUSR2)
            node.send_signal(signal.SIGXCPU)
    time.sleep(3)  # Nothing shows that a signal was ignored.

    exported = cluster.sluice("export", "--to", "saved", "--wait", 10)
    expect(exported.code == 0, f"{exported}; the nodes' exit codes: {[n.poll() for n in nodes]}")
