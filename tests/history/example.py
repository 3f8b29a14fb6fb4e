"""A small honest record, for the checker's own tests to doctor."""

import unittest
from dataclasses import asdict
from typing import Any

from .check import violations
from .record import Event, Record, Stream

STREAM = Stream("s", participants=2, groups={"g": 2}, array_bytes=8)
# Producers run on machine 0, consumers on machine 1, and the clocks are far apart.
PRODUCERS = ("p0", "p1")
CONSUMERS = ("c0", "c1")
CLOCK_OFFSETS = (5000, 0)
LAST_SECOND = 60
MISSING = "step 1 of 's' is incomplete: rank 1 (on 'b') did not seal within the fill timeout"


def ns(machine: int, seconds: float) -> int:
    return round((seconds + CLOCK_OFFSETS[machine]) * 1e9)


class History:
    """A record under construction. Times are true seconds, which the checker never sees."""

    def __init__(self) -> None:
        self.stream = STREAM
        self.cover: Event = {"losses_covered": 1, "parity_fragments": 1, "failure_domain": "node"}
        self.cover["data_fragments"] = 8
        self.calls: dict[str, Event] = {}
        self.exit_codes = dict.fromkeys(PRODUCERS + CONSUMERS, 0)
        self.node = {"id": 0, "pid": 100, "up": True, "state": "up", "leader": True}
        self.node |= {"memory_used": 0, "flash_used": 0, "peak_rss_bytes": 1000}
        self.node |= {"times_declared_dead": 0}
        self.node_changes: dict[int, Event] = {}  # by the second that shows them
        self.buffers: dict[int, list[Event]] = {}
        self.unprotected: set[int] = set()
        self.without_quorum: set[int] = set()
        self.foundings: dict[int, str] = {}  # by the second that shows another than the first
        self.beacons = True
        self.ends: dict[str, float] = {}  # of processes that do not last
        self.unwatched: set[str] = set()  # Their ends are only when their deaths were noticed.
        self.unsampled: set[int] = set()
        self.unanswered: set[int] = set()
        self.stalls: list[tuple[float, float]] = []
        self.cuts: list[tuple[float, float, int]] = []  # and the host that is cut off
        self.notes: list[Event] = []

    def call(self, name: str, who: str, op: str, at: float, code: str = "ok", **more: Any) -> None:
        self.calls[name] = {"who": who, "op": op, "at": at, "took": 0.1, "code": code}
        self.calls[name] |= {"timeout_ms": 100, "as_declared": True, "message": MISSING, **more}

    def put(self, name: str, who: str, at: float, step: int, value: str, code: str = "ok") -> None:
        cells = {f"cell of {who}": value}
        self.call(name, who, "put", at, code, step=step, part=0, seal=True, bytes=4, cells=cells)

    def show_buffer(self, second: int, **fields: Any) -> None:
        buffer = {"stream": "s", "step": 0, "state": "ready", "written_bytes": 8, "flash_bytes": 0}
        buffer |= {"attempt": 0, "memory_bytes": 16, "moving_bytes": 0, "durable": False}
        self.buffers[second] = [buffer | fields]

    def record(self) -> Record:
        machines = {machine: self._machine_log(machine) for machine in (0, 1)}
        logs: dict[str, list[Event]] = {name: [] for name in self.exit_codes}
        for call in sorted(self.calls.values(), key=lambda call: float(call["at"])):
            machine = int(call["who"] in CONSUMERS)
            logs[call["who"]].append(call | {"type": "invoke", "ns": ns(machine, call["at"])})
            if call["code"] != "no_answer":
                answer = {"code": call["code"], "ns": ns(machine, call["at"] + call["took"])}
                logs[call["who"]].append(answer | {"type": "return"})
        return Record(machines, logs)

    def _machine_log(self, machine: int) -> list[Event]:
        log: list[Event] = []
        for rank, name in enumerate((PRODUCERS, CONSUMERS)[machine]):
            log.append({"type": "started", "process": name, "stream": asdict(self.stream)})
            log[-1] |= {"group": "g" * machine, "rank": rank}
            end = {"process": name, "ns": ns(machine, self.ends.get(name, LAST_SECOND))}
            if name not in self.unwatched:
                log.append({"type": "hung", **end})
            log.append({"type": "ended", "exit_code": self.exit_codes[name], **end})
        for start, stop, host in self.cuts:
            log.append({"type": "healed", "since_ns": ns(machine, start), "ns": ns(machine, stop)})
            log[-1] |= {"hosts": [host]}
        for start, stop in self.stalls:
            log.append({"type": "stall", "since_ns": ns(machine, start), "ns": ns(machine, stop)})
        for second in sorted(set(range(LAST_SECOND + 1)) - self.unsampled):
            if second in self.unanswered:
                log.append({"type": "no_status", "ns": ns(machine, second + 0.5)})
                continue
            log.append({"type": "status", "ns": ns(machine, second + 0.5)})
            log[-1] |= {"quorum": second not in self.without_quorum}
            node = self.node | self.node_changes.get(second, {})
            log[-1] |= {"protected": second not in self.unprotected, "nodes": [node]}
            log[-1] |= {"asked_ns": ns(machine, second + 0.4), "streams": [self.stream.name]}
            log[-1] |= {"buffers": self.buffers.get(second, []), **self.cover}
            log[-1] |= {"founding": self.foundings.get(second, "first")}
        for tick in range(LAST_SECOND * 20 if self.beacons else 0):
            log.append({"type": "beacon", "ns": ns(machine, tick / 20 + 0.01)})
            log[-1] |= {"sender": 1 - machine, "sent_ns": ns(1 - machine, tick / 20)}
        return log + self.notes * machine


def honest_history() -> History:
    """Step 0 is put, retried and read. Step 1 lacks p1, and is given up."""
    history = History()
    history.put("first", "p0", 1, 0, "aa")
    history.put("identical", "p0", 2, 0, "aa")
    history.put("different", "p0", 3, 0, "xx", "conflict")
    history.put("last seal", "p1", 4, 0, "bb")
    history.put("lonely", "p0", 10, 1, "cc")
    history.put("too late", "p1", 30, 1, "dd", "aborted")
    cells = {"cell of p0": "aa", "cell of p1": "bb", "land": "fill"}
    for who in CONSUMERS:
        history.call(f"{who} next", who, "next", 5, step=0)
        history.call(f"{who} get", who, "get", 6, step=0, cells=dict(cells))
        history.call(f"{who} release", who, "release", 8, step=0)
        history.call(f"{who} told", who, "next", 10.5, "incomplete", step=1, took=1)
        history.call(f"{who} end", who, "next", 50, "end_of_stream")
    history.call("holes", "c0", "holes", 7, step=0, cells={"cell of p0": "none", "land": "all"})
    history.call("give up", "c0", "give_up", 25, step=1)
    for who in PRODUCERS:
        history.call(f"{who} close", who, "close", 40)
    history.show_buffer(5)
    return history


class DoctoredHistory(unittest.TestCase):
    def setUp(self) -> None:
        self.history = honest_history()
        self.calls = self.history.calls

    def assert_violates(self, *checks: str) -> None:
        found = violations(self.history.record())
        assert set(found) == set(checks), found
