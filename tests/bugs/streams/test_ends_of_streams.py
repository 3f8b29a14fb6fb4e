"""Readers get the end of a stream once its writers are done."""

import os
import signal

from lab import Lab, declaration, error_of, eventually, expect, filled, open_bug
from sluice.errors import EndOfStreamError


@open_bug("aborted_step_keeps_stream_open")
def test_aborted_step_keeps_stream_open(lab: Lab) -> None:
    """A rank that only an aborted step named is not waited for."""
    client = lab.up().connect()
    with client.writer("s") as writer:
        writer.put(0, filled(1), declaration(1))
        client.declare("s", 1, declaration(2, participants=2))
        client.abort("s", 1)
    client.reader("s", "g").release(0)

    told = error_of(client.reader("s", "g", timeout=3).next)
    expect(isinstance(told, EndOfStreamError), told)


@open_bug("repeat_leaves_closed_stream_open")
def test_repeat_leaves_closed_stream_open(lab: Lab) -> None:
    """A stream of many ranks closes again after one of them has only repeated its put."""
    ranks = 8192
    client = lab.up("--threads", 1).connect()
    layout = declaration(ranks, participants=ranks)
    for rank in range(ranks):
        with client.writer("s", rank) as writer:
            writer.put(0, filled(1), layout, start=(rank,))
    assert client.status().streams[0].closed
    again = client.writer("s")
    again.put(0, filled(1), layout, start=(0,))
    again.detach()

    expect(client.status().streams[0].closed, "the stream is left open")


@open_bug("k16_failed_open_reopens_stream", race=True)
def test_k16_failed_open_reopens_stream(lab: Lab) -> None:
    """Opens that fail while the nodes stall leave closed streams closed, also after an exit."""
    cluster = lab.up()
    client = cluster.connect()
    nodes = cluster.nodes()
    for number in range(200):
        client.close_stream(f"s{number}")
    opener = lab.rank("""
        from concurrent.futures import ThreadPoolExecutor
        failed, opened = [], []
        def open_one(number):
            try:
                if not failed:
                    opened.append(client.writer(f"s{number}", timeout=3))
            except sluice.errors.RetryableError:
                failed.append(f"s{number}")
            if number == 20:
                print()
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(open_one, range(200)))
        print(*failed)
    """)
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    failed = opener.communicate()[0].decode().split()
    for node in nodes:
        os.kill(node["pid"], signal.SIGCONT)
    cluster.await_protected()

    def all_closed() -> bool:
        return all(stream.closed for stream in client.status().streams if stream.name in failed)

    expect(eventually(all_closed, 5), "a failed open has reopened its stream")
