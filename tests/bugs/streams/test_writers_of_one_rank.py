"""A rank has several live writers, and a script puts for it too."""

import signal
import subprocess
import time

import pytest

from lab import Cluster, Lab, declaration, error_of, eventually, expect, filled, refusal_of
from lab.lab import Rank
from sluice.errors import FencedError, NotYetError

WRITER = """
    writer = client.writer("s")
    writer.put({}, filled(1), declaration(1))
    print("open")
    input()
    print(repr(error_of(writer.close)))
"""

THIRDS = pytest.mark.parametrize("third", ["none", "sluice put", "a writer"])


def come_and_go(cluster: Cluster, third: str) -> None:
    if third == "sluice put":
        cluster.put(9, b"x")
    elif third == "a writer":
        cluster.connect().writer("s").detach()


def pause_two_writers(lab: Lab, third: str) -> tuple[Cluster, list[Rank]]:
    """Only the older writer has been resumed."""
    cluster = lab.up()
    writers = [lab.rank(WRITER.format(step)) for step in range(2)]
    for writer in writers:
        writer.send_signal(signal.SIGSTOP)
    come_and_go(cluster, third)
    time.sleep(6)  # No status shows that the leader has found them silent.
    writers[0].send_signal(signal.SIGCONT)
    time.sleep(2)
    return cluster, writers


def close(writer: subprocess.Popen[bytes]) -> str:
    said = writer.communicate(b"\n")[0].decode().strip()
    assert writer.returncode == 0
    return said


def ends(cluster: Cluster) -> bool:
    return eventually(lambda: cluster.status()["streams"][0]["closed"], 5)


@THIRDS
def test_older_paused_writer_keeps_rank(lab: Lab, third: str) -> None:
    """The newer writer's close ends the stream, or it is told why not."""
    cluster, (_, newer) = pause_two_writers(lab, third)
    newer.send_signal(signal.SIGCONT)
    time.sleep(2)
    said = close(newer)
    if third == "a writer":
        expect(said.startswith("FencedError") and not ends(cluster), said)
    else:
        expect(said == "None" and ends(cluster), f"the newer writer's close is lost: {said}")


@THIRDS
def test_paused_writer_passes_for_dead(lab: Lab, third: str) -> None:
    cluster, (older, newer) = pause_two_writers(lab, third)
    said = close(older)
    expect(not ends(cluster), "the stream has ended under its newer writer")
    expect(said.startswith("FencedError"), said)
    expect(third == "a writer" or f"process {newer.pid} on " in said, said)


@THIRDS
def test_older_writer_ends_stream_without_pause(lab: Lab, third: str) -> None:
    cluster = lab.up()
    older, newer = cluster.connect().writer("s"), cluster.connect().writer("s")
    newer.put(0, filled(1), declaration(1))
    come_and_go(cluster, third)
    refusal = error_of(lambda: older.put(1, filled(1), declaration(1)))
    expect(isinstance(refusal, FencedError), refusal)
    refusal = error_of(lambda: newer.put(2, filled(1), declaration(1)))
    expect(isinstance(refusal, FencedError) if third == "a writer" else not refusal, refusal)
    expect(isinstance(error_of(older.close), FencedError), "the older writer has closed")
    time.sleep(4)
    expect(1 not in cluster.steps(), "a refused put has declared its step")
    reader = cluster.connect().reader("s", "g", timeout=1)
    verdict = refusal_of(lambda: reader.open(20))
    expect(isinstance(verdict, NotYetError), verdict)
