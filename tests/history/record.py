"""Reads a record: a log for each machine, and one for each process that it started."""

import json
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

from .order import Moment, Order

Event = dict[str, Any]

RETRYABLE = frozenset({"backpressure", "unavailable", "not_yet"})
NO_ANSWER = "no_answer"  # The process ended during the call.
CROWD = "crowd-"  # begins the names of streams that only take up the ledger
LONG_STALL_SECONDS = 0.5  # Half of what it takes to lose the shortest lease.


class Rank(NamedTuple):
    stream: str
    group: str  # empty for a producer
    number: int


@dataclass(frozen=True)
class Stream:
    name: str
    participants: int
    groups: dict[str, int]
    array_bytes: int
    queue_limit: int = 0
    seed: int = 0
    fill_timeout_ms: int = 1000
    most_arrays: int = 5
    steady_steps: int = 1  # how long shapes last, and each reader's first get
    fine: bool = False  # Every row is cut into boxes of its own.
    swapped: bool = False  # Half the pairs of steps are written in reverse.
    contiguous: bool = False  # Each tile is a put of its own, from one run of memory.
    directed: bool = False  # One process plays every rank, and discards steps under its reader.
    restarted: bool = False  # One process plays every rank, and restarts from checkpoints.
    scripted: bool = False  # It does so through the command line.
    hoarded: bool = False  # It leaves steps unread until some have left memory.
    listed: bool = False  # Cells are scattered along one axis, so pieces have index lists.
    observed: bool = False  # An observer reads beside the consumers.
    mortal: bool = False  # Producers often die between steps, and stay away for long.
    kept: bool = False  # It has `keep_newest`, and a shared array that each put repeats.
    piecewise: bool = False  # Each put is of one array, and a step's puts are often made at once.
    carried: bool = False  # Its consumers share a slow host, and are struck while they carry.
    subscribers: int = 0  # So many groups join and leave. They and the model are a process each.
    workers: int = 0  # So many processes share its steps.
    coupled: bool = False  # One process writes and reads short streams, three at a time.
    slowdown: int = 1  # times the workload's pace

    @property
    def soloist(self) -> str | None:
        """The role of the one process that plays every rank, if there is one."""
        if self.coupled:
            return "coupler"
        return "director" if self.directed else "restarter" if self.restarted else None

    @property
    def has_own_checks(self) -> bool:
        """A soloist uses step numbers again, and subscribers take only some steps."""
        return bool(self.soloist or self.subscribers or self.workers)

    def ranks(self) -> list[Rank]:
        sizes = {self.soloist: 1} if self.soloist else {"": self.participants, **self.groups}
        if self.subscribers or self.workers:
            sizes = {"model": 1, "subscriber": self.subscribers, "worker": self.workers}
        sizes["observer"] = int(self.observed)
        return [Rank(self.name, group, n) for group, size in sizes.items() for n in range(size)]


@dataclass
class Process:
    name: str
    rank: Rank
    machine: int
    host: int = 0  # among that machine's network namespaces
    exit_code: int | None = None
    # It died between these two. A busy machine may take seconds to notice.
    last_alive: float = -inf
    ended: float = inf
    pauses: list[tuple[float, float]] = field(default_factory=list)  # when it was stopped
    stalls: list[tuple[float, float]] = field(default_factory=list)  # of its whole machine
    cuts: list[tuple[float, float]] = field(default_factory=list)  # of its host from most nodes

    @property
    def absences(self) -> list[tuple[float, float]]:
        """When it may have been unable to renew a lease."""
        long = [(start, end) for start, end in self.stalls if end - start > LONG_STALL_SECONDS]
        return [*self.pauses, *long, *self.cuts]


@dataclass
class Call:
    process: Process
    line: int
    op: str
    code: str
    invoked: Moment
    returned: Moment  # infinitely late if there was no answer
    details: Event  # the arguments and the results

    @property
    def rank(self) -> Rank:
        return self.process.rank

    @property
    def step(self) -> int | None:
        return self.details.get("step")

    @property
    def ok(self) -> bool:
        return self.code == "ok"

    @property
    def starved(self) -> float:
        """For how many of its seconds a thread of its process could have run, but had no core."""
        before = self.details.get("invoke_starved_ms", 0)
        return float(self.details.get("return_starved_ms", before) - before) / 1000

    @property
    def may_take_effect(self) -> bool:
        return self.ok or self.code in RETRYABLE or self.code == NO_ANSWER

    def __str__(self) -> str:
        step = "" if self.step is None else f" of step {self.step}"
        message = f" ({self.details['message']})" if "message" in self.details else ""
        return f"{self.process.name}.jsonl:{self.line}: {self.op}{step} -> {self.code}{message}"


def read_events(path: Path, word: str = "") -> list[Event]:
    """Those with that word. A last line that a killed process left unfinished is dropped."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1] if word in line]


def domain_of(node: Event, status: Event) -> object:
    return node["host" if status["failure_domain"] == "host" else "id"]


def moment_of(event: Event, machine: int) -> Moment:
    return Moment(machine, event["ns"] / 1e9)


def spans_of(ends: Iterable[Event]) -> list[tuple[float, float]]:
    return [(end["since_ns"] / 1e9, end["ns"] / 1e9) for end in ends]


def pair_calls(process: Process, events: list[Event]) -> Iterator[Call]:
    """A process records its calls' returns in the order of their invocations."""
    answers = (event for event in events if event["type"] == "return")
    for index, invoke in enumerate(events):
        if invoke["type"] != "invoke":
            continue
        answer: Event = next(answers, {"code": NO_ANSWER, "ns": inf})
        times = moment_of(invoke, process.machine), moment_of(answer, process.machine)
        yield Call(process, index + 1, invoke["op"], answer["code"], *times, answer | invoke)


class Record:
    def __init__(self, machines: dict[int, list[Event]], logs: dict[str, list[Event]]) -> None:
        self.machines = machines
        self.streams: dict[str, Stream] = {}
        self.processes: dict[str, Process] = {}
        for machine, events in machines.items():
            for event in events:
                self._follow_processes(event, machine)
        for name, process in self.processes.items():
            process.stalls = self.stalls(process.machine)
            process.cuts = self.cuts(process.machine, process.host)
            for last in logs[name][-1:]:
                process.last_alive = max(process.last_alive, last["ns"] / 1e9)
        self.order = Order(
            (Moment(event["sender"], event["sent_ns"] / 1e9), heard)
            for heard, event in self.events("beacon")
        )
        self.every_call = [
            call for name, each in self.processes.items() for call in pair_calls(each, logs[name])
        ]
        self.calls = [
            call for call in self.every_call if not self.streams[call.rank.stream].has_own_checks
        ]
        self.attaches_and_closes = [call for call in self.calls if call.op in {"attach", "close"}]
        self._by_step: dict[tuple[str, int | None], list[Call]] = defaultdict(list)
        for call in self.calls:
            self._by_step[call.rank.stream, call.step].append(call)

    @classmethod
    def load(cls, folders: Iterable[Path]) -> "Record":
        paths = [path for folder in folders for path in folder.glob("*.jsonl")]
        logs = {path.stem: read_events(path) for path in paths}
        machines: dict[int, list[Event]] = defaultdict(list)
        for name, events in sorted(logs.items()):
            if owner := re.fullmatch(r"(?:machine|notes)-(\d+)", name):
                machines[int(owner[1])] += events
        return cls(machines, logs)

    def events(self, kind: str) -> Iterator[tuple[Moment, Event]]:
        for machine, events in self.machines.items():
            yield from ((moment_of(each, machine), each) for each in events if each["type"] == kind)

    def stalls(self, machine: int) -> list[tuple[float, float]]:
        return spans_of(each for each in self.machines[machine] if each["type"] == "stall")

    def cuts(self, machine: int, host: int | None = None) -> list[tuple[float, float]]:
        """Of any link, or only those that cut `host` off."""
        cuts = (each for each in self.machines[machine] if each["type"] == "healed")
        return spans_of(each for each in cuts if host is None or host in each["hosts"])

    def steps(self, stream: str) -> list[int]:
        return sorted(step for name, step in self._by_step if name == stream and step is not None)

    def on_step(self, stream: str, step: int | None, *ops: str) -> list[Call]:
        return [call for call in self._by_step.get((stream, step), []) if call.op in ops]

    def beside(self, call: Call, *ops: str) -> list[Call]:
        """The calls of those kinds on the same step as `call`."""
        return self.on_step(call.rank.stream, call.step, *ops)

    def may_explain(self, cause: Call, effect: Call) -> bool:
        """Whether `cause` can have taken effect by the time that `effect` returned."""
        return cause.may_take_effect and not self.order.before(effect.returned, cause.invoked)

    def done_before(self, first: Call, second: Call) -> bool:
        """Whether `first` had certainly succeeded when `second` was invoked."""
        return first.ok and self.order.before(first.returned, second.invoked)

    def _follow_processes(self, event: Event, machine: int) -> None:
        match event["type"]:
            case "started":
                stream = self.streams[event["stream"]["name"]] = Stream(**event["stream"])
                rank = Rank(stream.name, event["group"], event["rank"])
                name = event["process"]
                self.processes[name] = Process(name, rank, machine, event.get("host", 0))
            case "hung":
                self.processes[event["process"]].last_alive = event["ns"] / 1e9
            case "ended":
                process = self.processes[event["process"]]
                process.exit_code, process.ended = event["exit_code"], event["ns"] / 1e9
            case "resumed":
                pause = event["paused_ns"] / 1e9, event["ns"] / 1e9
                self.processes[event["process"]].pauses.append(pause)
