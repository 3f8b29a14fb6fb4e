"""A put between a restore's last look and its rewind stays. strace makes that gap long."""

import time
from pathlib import Path

from lab import MIB, SLUICE, Lab, expect, noise, wait_until

DELAY_MS = 400


def test_restore_rewinds_over_fresh_put(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.put(0, noise(2 * MIB))
    cluster.sluice("export", "--to", "saved").must()
    holders = cluster.two_holders()
    cluster.power_off(*holders)
    for node in holders:
        cluster.start(node)
    cluster.await_status(lambda now: [step["state"] for step in now["buffers"]] == ["lost"])
    if not trigger:
        cluster.put(1, b"fresh")

    trace = Path("trace")
    trace.touch()
    slowly = ["strace", "-fo", trace, "-e", f"inject=sendmsg:delay_enter={DELAY_MS}ms"]
    restore = lab.spawn(*slowly, SLUICE, "import", "--from", "saved", "--restore", "--threads", 1)
    if trigger:
        wait_until(lambda: "s/0/bytes/" in trace.read_text(), "the check of the saved step")
        time.sleep(2 * DELAY_MS / 1000)  # The last look has been sent, and the rewind has not.
        if cluster.try_put(1, b"fresh").code != 0:
            return  # It was refused, and so nothing is lost.
    restore.wait()
    expect(1 in cluster.steps(), f"step 1 is gone, and the import exited with {restore.returncode}")
