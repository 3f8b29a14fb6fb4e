"""`sluice recover --accept-loss --gone` uses all of its `--wait` for a slow first status."""

import subprocess
import time

from lab import SLUICE, Lab, expect, run, wait_until

GONE, SURVIVORS = (0, 1, 2), (3, 4)


def test_recover_ignores_long_wait(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.put(0, b"kept")
    cluster.pause(*GONE)
    words = ["recover", "--accept-loss", "--gone", "0,1,2", "--wait", 60]
    recover = lab.spawn(SLUICE, *words, stderr=subprocess.PIPE)

    def has_connected() -> bool:
        lines = run("ss", "-Htnp", "state", "established", quiet=True).text.splitlines()
        own = [line for line in lines if f"pid={recover.pid}," in line]
        return any(cluster.address(node) in line for node in SURVIVORS for line in own)

    if trigger:
        wait_until(has_connected, "the command to reach a survivor")
        time.sleep(0.2)  # For its handshake.
        cluster.pause(*SURVIVORS)
        time.sleep(7)
        cluster.resume(*SURVIVORS)
    said = recover.communicate()[1]
    expect(recover.returncode == 0, said)
