"""Two voters whose ledgers differ, and a third that can only copy one of them."""

import ctypes
import struct
import time
from pathlib import Path

import pytest

from lab import Lab, eventually, expect
from lab.nodes import Nodes

HEAD_BYTES = 24  # Of a record file, and of each record.


def checksum(data: bytes) -> bytes:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint64
    return struct.pack("<Q", xxh3(data, ctypes.c_size_t(len(data))))


def damage(copy: Path, sound: bytes, damaged: bytes) -> None:
    """Leaves the file as a node with bad memory would have written it, with right checksums."""
    old = copy.read_bytes()
    new = old[:HEAD_BYTES]
    while len(new) < len(old):
        (length,) = struct.unpack_from("<Q", old, len(new))
        payload = old[len(new) + HEAD_BYTES :][:length].replace(sound, damaged)
        head = struct.pack("<Q", length) + checksum(payload)
        new += head + checksum(head) + payload
    assert new != old
    copy.write_bytes(new)


def await_tie(cluster: Nodes) -> None:
    def is_tied() -> bool:
        told = cluster.sluice("status", "--wait", 1, quiet=True)
        return told.code == 75 and "stop the node whose memory has failed" in told.err

    assert eventually(is_tied)


def await_vote(copy: Path) -> None:
    """No status shows the voters during a tie. But only a voter goes on writing its copy."""
    writes: set[int] = set()

    def goes_on() -> bool:
        writes.add(int(copy.stat().st_mtime))
        return len(writes) > 3

    assert eventually(goes_on)


@pytest.mark.parametrize("odd", [0, 1])
def test_fault_during_tie_spreads_damage(lab: Lab, odd: int) -> None:
    """The sound ledger outlasts a reboot of its host, and the operator's command chooses it."""
    sound, third = 1 - odd, 2
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"the only copy", stream="ocean")
    copies = [cluster.state_folder(node) / "ledger/ledger.copy" for node in range(3)]
    cluster.await_protected()
    assert eventually(lambda: all(b"ocean" in copy.read_bytes() for copy in copies))
    # Votes that the copy lacked would be counted again at the start, and would mend it.
    assert eventually(lambda: time.time() - copies[odd].stat().st_mtime > 3)
    cluster.kill(0, 1, 2)
    damage(copies[odd], b"ocean", b"ocdan")
    copies[third].unlink()
    next(cluster.memory_folder(third).rglob("ledger.log")).unlink()
    for node in range(3):
        cluster.start(node)
    await_tie(cluster)
    refused = cluster.sluice("recover", "--accept-loss", "--wait", 3)
    expect(refused.code == 75, refused)

    cluster.kill(sound)
    next(cluster.memory_folder(sound).rglob("ledger.log")).unlink()
    expect(not cluster.reaches(lambda now: now["quorum"], 7), "it went on without the sound ledger")
    for stream in ("ocean", "ocdan"):
        got = cluster.get(0, stream, wait=1)
        expect(got.code == 75 and "not declared" not in got.err, got)
    cluster.kill(odd, third)
    for node in range(3):
        cluster.start(node)
    await_tie(cluster)
    await_vote(copies[sound])  # Or only one log would be left, which costs the steps in memory.

    cluster.kill(odd)
    cluster.sluice("recover", "--accept-loss").must()
    expect(cluster.gives(0, b"the only copy", stream="ocean"), "the damaged ledger has won")
    cluster.start(odd)
    status = cluster.await_protected(3)
    assert [step["stream"] for step in status["buffers"]] == ["ocean"]
    assert eventually(lambda: b"ocdan" not in copies[odd].read_bytes())
