"""Huge arrays are exact, and long runs stay flat."""

from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import sluice
from sluice import Array, Client, Declaration
from support import MIB, declaration_of, hand_over, memory_bytes, running_cluster, wait_until


@pytest.mark.parametrize("size", [2**31 + 1, 2**32 + 1])
def test_one_put_and_get_past_32_bits(tmp_path: Path, stream: str, size: int) -> None:
    words = np.arange(size // 8 + 1, dtype=np.uint64)
    words[-1] = 0xAB
    values = words.view(np.uint8)[:size]
    with running_cluster(tmp_path, nodes=6, memory=f"{size // 3 // MIB + 256}MiB") as cluster:
        step = hand_over(sluice.connect(cluster), stream, {"t": values})
        values[:] = 0xFF
        step.read_into({"t": values})
    assert values[-1] == 0xAB
    for first in range(0, size // 8, MIB):
        assert np.array_equal(words[first : first + MIB], np.arange(first, first + MIB, dtype="u8"))


def test_offsets_past_40_bits(client: Client, stream: str) -> None:
    far = 2**41 + 3
    sparse = Array("t", "i2", 2**42, fill=-1)
    declaration = Declaration([sparse], consumers={"analysis": 1}, expected_bytes=6)
    with client.writer(stream) as writer:
        writer.put(2**62, {"t": np.array([1, 2, 3], "i2")}, declaration, start=[far])
    with client.reader(stream, "analysis").next() as step:
        assert step.number == 2**62
        assert_array_equal(step["t"][far - 1 : far + 4], [-1, 1, 2, 3, -1])
        assert_array_equal(step["t"][3 :: 2**40], [-1, -1, 1, -1])
        assert step["t"].holes() == [(slice(0, far),), (slice(far + 3, 2**42),)]
        step.release()


def test_getting_and_dropping_arrays_leaks_nothing(client: Client, stream: str) -> None:
    def resident_after(gets: int) -> int:
        for _ in range(gets):
            assert step["t"][:][-1] == 2 * MIB - 1
        return memory_bytes("VmRSS")

    with hand_over(client, stream, {"t": np.arange(2 * MIB)}) as step:
        warm = resident_after(20)
        assert resident_after(480) - warm < 32 * MIB
        step.release()


def test_ten_thousand_steps_leak_nothing(client: Client, stream: str) -> None:
    values = np.zeros(100, int)
    declaration = declaration_of({"t": values})
    reader = client.reader(stream, "analysis")
    nodes = [node.pid for node in client.status().nodes]

    def heaps_after(steps: range) -> list[int]:
        for number in steps:
            values[:] = number
            writer.start_put(number, {"t": values}, declaration)
            with reader.next() as step:
                assert step["t"][-1] == number
                step.release()
        return [memory_bytes("RssAnon", pid) for pid in [None, *nodes]]

    with client.writer(stream) as writer:
        warm, late = heaps_after(range(5_000)), heaps_after(range(5_000, 10_000))
    assert late[0] - warm[0] < MIB
    assert max(np.subtract(late, warm)) < 8 * MIB
    wait_until(lambda: not any(node.usage.memory_used for node in client.status().nodes))
