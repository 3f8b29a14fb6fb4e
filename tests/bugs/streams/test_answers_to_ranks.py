"""Readers and writers are told the truth about a step, and on time."""

import os
import signal
import time

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect
from sluice.errors import ProducerLostError


@pytest.mark.parametrize("discard", ["rewind", "abort"])
@pytest.mark.parametrize("shared", [True, False])
def test_k13_get_after_rewind_returned(lab: Lab, discard: str, shared: bool) -> None:
    """A get fails once its step has been discarded, though the open brought its value or plan."""
    cluster = lab.up()
    client = cluster.connect()
    arrays = [sluice.Array("time", "int64", (1,), shared=shared)]
    with client.writer("s") as writer:
        for n in (0, 1):
            writer.put(n, {"time": np.array([7])}, sluice.Declaration(arrays, consumers={"g": 1}))
    reader = client.reader("s", "g")
    with reader.next() as first:
        assert first["time"][...].tolist() == [7]
        first.release()
    step = reader.next()
    getattr(cluster.connect(), discard)("s", 1)
    time.sleep(1)  # A get that starts just after its open may miss that.

    expect(error_of(lambda: step["time"][...]), "the discarded value was returned")


@pytest.mark.parametrize("first", [0, 1])
def test_release_after_wipe_frees_unread(lab: Lab, first: int) -> None:
    """A script's release of a step that went with every disk spares the new one of that number."""
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(3):
        cluster.put(step, b"old")
    assert cluster.gives(2, b"old")
    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    attempt = ["--attempt", cluster.sluice("rewind", "s", first).must().text.strip()]
    for step in range(first, 3):
        shape = ["--bytes", 3, "--participants", 1, "--consumers", 1]
        cluster.sluice("declare", "s", step, *shape, *attempt).must()
        place = ["--participant", 0, "--offset", 0]
        cluster.sluice("put", "s", step, *place, *attempt, "-", stdin=b"new").must()

    released = cluster.sluice("release", "s", 2, "--consumer", 0)
    expect(released.code == 5, released)
    news: list[int] = []
    while (found := cluster.sluice("next", "s", "--consumer", 0)).code != 0 and len(news) < 3:
        news.append(found.code)
        cluster.sluice("confirm", "s", "--consumer", 0).must()
    expect(news == ([6, 5] if first else [5]) and found.text.strip() == str(first), (news, found))
    expect(cluster.gives(2, b"new"), "the new step is gone")


def test_release_after_restore_frees_unread(lab: Lab) -> None:
    """Nor does it free the new step if the stream was restored from an older export."""
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(2):
        cluster.put(step, b"old")
    cluster.sluice("export", "--to", lab.folder / "backup").must()
    for step in range(2):
        assert cluster.gives(step, b"old")
        cluster.release(step).must()
    cluster.put(2, b"old")
    assert cluster.gives(2, b"old")
    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    cluster.sluice("import", "--from", lab.folder / "backup").must()
    attempt = ["--attempt", cluster.sluice("rewind", "s", 2).must().text.strip()]
    shape = ["--bytes", 3, "--participants", 1, "--consumers", 1]
    cluster.sluice("declare", "s", 2, *shape, *attempt).must()
    place = ["--participant", 0, "--offset", 0]
    cluster.sluice("put", "s", 2, *place, *attempt, "-", stdin=b"new").must()

    released = cluster.release(2)
    expect(released.code == 5 and 2 in cluster.steps(), (released, cluster.steps()))


@pytest.mark.parametrize("paused", ["leader", "two non-voters"])
def test_k23_silent_node_delays_loss(lab: Lab, paused: str) -> None:
    """A producer that dies while nodes are paused is reported within 2 s of the fill timeout."""
    cluster = lab.up("--nodes", 7)
    reader = cluster.connect().reader("s", "g")
    rank = lab.rank("""
        writer = client.writer("s")
        writer.put(0, filled(1), declaration(1, fill_timeout=2))
        print()
        input()
    """)
    reader.next().release()
    chosen = [
        node
        for node in cluster.nodes()
        if (node["leader"] if paused == "leader" else not node["voter"])
    ]
    for node in chosen[:2]:
        os.kill(node["pid"], signal.SIGSTOP)
    rank.kill()
    died_at = time.monotonic()

    assert isinstance(error_of(reader.next), ProducerLostError)
    took = time.monotonic() - died_at
    expect(took < 4, f"it took {took:.1f} s")
