"""After a reboot of all hosts, a group with `max_lag` skips a durable step that one of its ranks
has open.

Trigger: most voters reboot within a second of a rank's open, and the model goes on while that rank
is still at work. Its next get fails with `already_freed`, and the group's other ranks never see a
step for which this one may have written its part.
"""

import os
import shutil
import signal

from lab import MIB, Lab, await_exit, declaration, error_of, expect, filled


def test_reboot_skips_opened_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", "256MiB")
    client = cluster.connect()
    client.set_quota("s", memory=6 * MIB)  # So that steps go to flash.
    client.subscribe("s", "monitor", ranks=2, max_lag=20)
    writer = client.writer("s")
    for step in range(14):
        writer.put(step, filled(MIB, step), declaration(MIB))
    status = cluster.await_status(lambda now: sum(step["durable"] for step in now["buffers"]) >= 10)
    number = min(step["step"] for step in status["buffers"] if step["durable"])

    opened = client.reader("s", "monitor", 0).open(number)
    if trigger:
        for node in status["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
        await_exit(node["pid"] for node in status["nodes"])
        for node in status["nodes"]:
            shutil.rmtree(node["data_dirs"][0])
        cluster.up()
    restarted = cluster.connect()
    restarted.rewind("s", 14)
    writer = restarted.writer("s")
    for step in range(14, 40):
        writer.put(step, filled(MIB, step), declaration(MIB))

    assert number in cluster.steps()
    error = error_of(lambda: opened["a"][:])
    expect(error is None, f"a step that was open and was kept cannot be read: {error}")
