"""Readers get `incomplete` for a live rank whose non-blocking put is under way on a crowded core.

Trigger: a fill timeout of a few seconds, and a rank that has a 240th of a core, on a busy machine.
Cause: the keeper then waits seconds for the core, and so did a thread that only renewed.
"""

import os
import random
import time

from lab import Lab, error_of, expect, open_bug
from sluice.errors import IncompleteError

RANK = """
    os.nice(9)
    writer = sluice.connect().writer("s")
    pieces = {"a": filled(48 * MIB)["a"][::2]}
    terms = declaration(24 * MIB, fill_timeout=2)
    writer.put(0, pieces, terms)
    print()
    for step in range(1, 100_000):
        put = writer.start_put(step, pieces, terms, timeout=None)
        while not put.done():
            time.sleep(0.1)
"""


@open_bug("starved_rank_is_called_incomplete", by_chance=True)
def test_starved_rank_is_called_incomplete(lab: Lab, trigger: bool) -> None:
    reader = lab.up("--nodes", 3, "--memory", "128MiB").connect().reader("s", "g", timeout=1)
    core = ["taskset", "-c", random.choice(list(os.sched_getaffinity(0)))]
    lab.rank(RANK, *core)
    for _ in range(32 if trigger else 0):
        lab.spawn(*core, "sh", "-c", "while :; do :; done")
    end = time.monotonic() + 30
    while time.monotonic() < end:
        error = error_of(lambda: reader.next().release())
        expect(not isinstance(error, IncompleteError), error)
