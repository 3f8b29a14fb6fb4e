"""Hears from a client's timeline what it does inside, so that a record can show what it met."""

import fcntl
import os
import select
import time
from collections import Counter
from random import Random

LOAD = "get/carry"  # It has just taken its neighbours' gets along.
MARKS = {"put/batch", "put/bundle", LOAD, "get/carried", "get/stranded"}
PIPE_BYTES = 1 << 20
LOADS_PER_FAULT = 20


class Spans:
    """A pipe, which processes are given as `writing_end`."""

    def __init__(self) -> None:
        self._reading_end, self.writing_end = os.pipe()
        fcntl.fcntl(self._reading_end, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        self.environment = {"SLUICE_TIMELINE": f"/proc/self/fd/{self.writing_end}"}
        self.counts: Counter[str] = Counter()
        self.ended = False  # Nobody has the writing end any more.

    def let_go(self) -> None:
        os.close(self.writing_end)

    def await_load(self, seconds: float) -> bool:
        """Returns early if a process begins to carry, or all have ended."""
        end, loads = time.monotonic() + seconds, self.counts[LOAD]
        while not self.ended and self.counts[LOAD] == loads:
            left = end - time.monotonic()
            if left <= 0 or not select.select([self._reading_end], [], [], left)[0]:
                break
            lines = os.read(self._reading_end, PIPE_BYTES).decode().split()
            self.counts.update(name for line in lines if (name := line.split(",")[1]) in MARKS)
            if not lines:
                self.ended = True
                os.close(self._reading_end)
        return self.counts[LOAD] > loads


def fate_of_a_carrier(random: Random) -> str | None:
    return None if random.randrange(LOADS_PER_FAULT) else random.choice(("kill", "stop", "stop"))
