"""Ledgers that differ, as bad memory would make them."""

import ctypes
import struct
from pathlib import Path

from lab.nodes import Nodes
from lab.waiting import eventually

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
