"""A put that is acknowledged between the last look of `import --restore` and its rewind is
discarded, and the import exits with 0.

Trigger: a model starts, or a script runs `sluice put`, just as a restore is about to rewind. The
gap is two round trips. Here strace delays each message of the import, as a slow link would. A
script that has ended is never told, and its step is in no folder.
Cause: `RewindToRestore` in src/archive/restore.cpp sends a plain rewind, which does not depend on
what was seen.
"""

import time
from pathlib import Path

from lab import MIB, SLUICE, Lab, expect, noise, open_bug, wait_until

DELAY_MS = 400


@open_bug("restore_rewinds_over_fresh_put")
def test_restore_rewinds_over_fresh_put(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.put(0, noise(2 * MIB))
    cluster.sluice("export", "--to", "saved").must()
    cluster.power_off(3, 4)
    cluster.start(3)
    cluster.start(4)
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
