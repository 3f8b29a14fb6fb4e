"""A rank has two live writers, and a third borrows it while the newer one is paused."""

import signal
import subprocess
import time

from lab import Cluster, Lab, eventually, expect, open_bug

WRITER = """
    writer = client.writer("s")
    writer.put({}, filled(1), declaration(1))
    print("open")
    input()
    writer.close()
"""


def borrow_while_paused(lab: Lab) -> tuple[Cluster, list[subprocess.Popen[bytes]]]:
    """Only the older writer has been resumed."""
    cluster = lab.up()
    writers = [lab.rank(WRITER.format(step)) for step in range(2)]
    for writer in writers:
        writer.send_signal(signal.SIGSTOP)
    cluster.connect().writer("s").detach()
    time.sleep(6)  # No status shows that the leader has found them silent.
    writers[0].send_signal(signal.SIGCONT)
    time.sleep(2)
    return cluster, writers


def ends(cluster: Cluster) -> bool:
    return eventually(lambda: cluster.status()["streams"][0]["closed"], 5)


@open_bug("older_paused_writer_keeps_rank")
def test_older_paused_writer_keeps_rank(lab: Lab) -> None:
    cluster, (_, newer) = borrow_while_paused(lab)
    newer.send_signal(signal.SIGCONT)
    time.sleep(2)
    newer.communicate(b"\n")
    expect(newer.returncode == 0 and ends(cluster), "the newer writer's close is lost")


@open_bug("paused_writer_passes_for_dead")
def test_paused_writer_passes_for_dead(lab: Lab) -> None:
    cluster, (older, _) = borrow_while_paused(lab)
    older.communicate(b"\n")
    expect(not ends(cluster), "the stream has ended under its newer writer")
