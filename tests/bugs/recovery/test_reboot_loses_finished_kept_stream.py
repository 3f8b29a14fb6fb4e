"""After a reboot, a closed stream whose steps were all read and released gives `data_lost`, if they
had `keep_newest`.

Trigger: a job ends in good order, the nodes are stopped with SIGTERM, and the hosts reboot. The
next job's writer is refused until somebody rewinds, and a consumer gets `data_lost` for a step that
it has released, and then waits, since the stream is open again.
"""

import shutil
import signal
import time

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_reboot_loses_finished_kept_stream(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    with client.writer("s") as model:
        for number in range(3):
            model.put(number, filled(100), declaration(100, keep_newest=trigger))
    for step in client.reader("s", "g"):
        step.release()
    time.sleep(4)  # The ledger's copies may lack the last second.
    for node in cluster.kill(how=signal.SIGTERM):
        shutil.rmtree(node["data_dirs"][0])
    cluster.up()

    later = cluster.connect()
    reading = error_of(later.reader("s", "g", timeout=20).next)
    writing = error_of(lambda: later.writer("s").put(3, filled(100), declaration(100)))
    expect(
        isinstance(reading, sluice.errors.EndOfStreamError) and writing is None,
        f"a reader got {reading!r}, and a writer {writing!r}",
    )
