"""Damage to an arena's marks never gives a get another step's bytes."""

import numpy as np

from lab import MIB, Lab, declaration, expect, filled
from lab.flash import device, pile_up, start_with_devices

STEPS, SIZE = 44, 8 * MIB
LABEL_BYTES = 64


def test_damaged_arena_serves_other_steps_bytes(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 4, "--memory", "128MiB")
    evicted = pile_up(cluster, STEPS, SIZE)
    client = cluster.connect()
    # More steps are evicted for this one, whose second rank is late.
    client.writer("t").put(0, filled(SIZE), declaration(100 * MIB, participants=2), start=(0,))
    steps = [step for step in cluster.status()["buffers"] if step["stream"] == "s"]
    last = [s["step"] for s in steps if s["memory_bytes"] == 0 and s["step"] not in evicted]
    assert last

    def those_that_differ(numbers: list[int]) -> list[int]:
        observer = cluster.connect().observer("s")
        read = ((number, observer.open(number)["a"][:]) for number in numbers)
        return [
            number for number, got in read if not np.array_equal(got, filled(SIZE, number)["a"])
        ]

    assert not those_that_differ(evicted)
    cluster.kill(3)
    if trigger:
        with next(cluster.memory_folder(3).glob("*/arena")).open("r+b") as arena:
            arena.seek(LABEL_BYTES)
            arena.write(b"\xff" * 40_000)
    cluster.start(3, "--flash-dir", device(lab, 3), "--flash-rate", "2MiB/s")
    cluster.await_status(
        lambda now: (
            now["nodes"][3]["pid"] == cluster.processes[3].pid
            and now["nodes"][3]["ailment"] == "none"
        )
    )
    wrong = those_that_differ(last[: (len(last) + 1) // 2])
    expect(not wrong, f"steps {wrong} have bytes that nobody put there")
