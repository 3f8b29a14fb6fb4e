"""A restart of the nodes' processes keeps every step, though another program has filled
/dev/shm."""

import itertools
import signal
from pathlib import Path

from lab import Lab, declaration, error_of, eventually, expect, filled, shell


def test_full_shm_and_restart_lose_steps(lab: Lab, trigger: bool) -> None:
    shell("mount -o remount,size=256m /dev/shm")
    cluster = lab.nodes(3)
    cluster.start_all()
    writer = cluster.connect().writer("s", timeout=5)
    steps, acknowledged = itertools.count(), []
    logs = list(Path("/dev/shm").rglob("ledger.log"))

    def puts_until_no_log_is_left() -> bool:
        step = next(steps)
        if error_of(lambda: writer.put(step, filled(1), declaration(1, queue_limit=0))):
            return True
        acknowledged.append(step)
        return not any(log.exists() for log in logs)

    puts_until_no_log_is_left()
    assert acknowledged
    fill = "exec 2>&-; while :; do printf %4096s >>/dev/shm/ballast; done" if trigger else ":"
    ballast = lab.spawn("sh", "-c", fill)
    eventually(puts_until_no_log_is_left, 30 if trigger else 1)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    ballast.kill()
    ballast.wait()
    Path("/dev/shm/ballast").unlink(missing_ok=True)
    cluster.start_all()

    gone = set(acknowledged) - set(cluster.steps())
    expect(not gone, f"{len(gone)} of {len(acknowledged)} steps went with a restart of processes")
