"""Checks a stream whose model restarts from checkpoints, by choice or after a disaster.

One process plays every rank and makes one call at a time, so a plain model can follow it. A
disaster is a fault past the parity. An era is the number of disasters so far. A call that overlaps
one may belong to either era, so what a call leaves behind is known to be from between two eras.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from .record import NO_ANSWER, RETRYABLE, Call, Event, Record

UNKNOWN = frozenset({NO_ANSWER, *RETRYABLE})
FATAL = frozenset({"voters", "disks"})  # Even to the steps on flash.
LEAST_LEAP = 10_000  # Of the first rewind after the ledger may have lost entries.


class Era(NamedTuple):
    least: int
    most: int


@dataclass
class Attempt:
    """One version of a step."""

    era: Era  # of its first put
    cells: dict[str, str] = field(default_factory=dict)
    owed: bool = False  # A put was acknowledged, and nobody has tried to abort it.
    evicted: bool = False  # It was seen wholly on flash, or called durable, before any disaster.
    in_doubt: bool = False  # The consumer was told of a loss from this step or an earlier one on.
    lost: bool = False  # The cluster said so of this very step.
    rewound: bool = False
    number: range = range(0)  # What the cluster may call it.


class Disasters:
    def __init__(self, events: list[Event]) -> None:
        self._events = events

    def maybe(self, then: Era, now: Era, loses: str | None = None) -> bool:
        return self._any(self._events[then.least : now.most], loses)

    def surely(self, then: Era, now: Era, loses: str | None = None) -> bool:
        return self._any(self._events[then.most : now.least], loses)

    def spare_disks_until(self, first: int, end: int) -> int:
        """The first era of that range whose disaster takes voters and disks at once, or its end."""
        fatal = (era for era in range(first, end) if FATAL.issubset(self._events[era]["loses"]))
        return next(fatal, max(first, end))

    @staticmethod
    def _any(events: list[Event], loses: str | None) -> bool:
        return any(loses is None or loses in event["loses"] for event in events)


class Model:
    """One stream, with one set of writers and one consumer."""

    def __init__(self, disasters: Disasters, *, has_handles: bool) -> None:
        self._disasters = disasters
        self._has_handles = has_handles  # Otherwise each call is a process of its own.
        self._steps: dict[int, Attempt] = {}  # put, and not released, aborted or rewound
        self._archive: dict[int, Attempt] = {}  # what the consumer has read and not thrown away
        self._opened = Attempt(Era(0, 0))
        self._resumed: Era | None = None  # the first write, or the last rewind
        self._in_use = Era(0, 0)  # when it last took a writer, a put or a rewind
        self._finished = Era(0, 0)  # of the step that was last read and released
        self._writers = self._stale_writers = Era(0, 0)
        self._rewind_is_news = False
        self._last_rewind: Era | None = None
        # A stream that is closed at a disaster, and keeps its steps, has lost nothing.
        self._closed: Era | None = None  # of the first close that may have counted
        self._rewinds = range(1)  # One that timed out may have counted.
        self.survivors_read = 0
        self._new_reader()

    def _new_reader(self) -> None:
        self._reader: Era | None = None  # of its last answer
        self._must_hear_of_rewind = False

    def follow(self, call: Call, era: Era) -> Iterator[str]:
        self._stand_still(era)
        self._begin(call, era)
        if call.code in UNKNOWN:
            return
        if call.code not in (allowed := self._answers(call, era)):
            yield f"{call}, in place of {' or '.join(sorted(allowed))}"
        # Even a wrong answer is taken in, so that the later calls are judged by what happened.
        if call.ok:
            yield from self._succeed(call, era)
        elif call.op in {"next", "open", "get", "release"}:
            yield from self._hear(call, era)

    def _stand_still(self, era: Era) -> None:
        """A stream that has lost its last calls takes no step until it is rewound. Meanwhile it
        holds only steps on flash, so a disaster that spares those may be no news to a reader that
        needs no word of the first."""
        reader = self._reader
        if reader and self._disasters.maybe(self._in_use, reader, "voters"):
            most = self._disasters.spare_disks_until(reader.most, era.most)
            self._reader = Era(reader.least, most)

    def _begin(self, call: Call, era: Era) -> None:
        """What a call may have done, whatever its answer."""
        step = call.details.get("step", 0)
        if call.op == "put":
            self._steps.setdefault(step, Attempt(era, number=self._rewinds)).cells.update(
                call.details["cells"]
            )
        elif call.op == "abort" and step in self._steps:
            self._steps[step].owed = False
        elif call.op == "close":
            self._closed = self._closed or (era if call.may_take_effect else None)
        elif call.op == "rewind":
            if call.ok:
                self._reopen(era)
            self._rewind_is_news, self._last_rewind = True, era
            for number, attempt in self._steps.items():
                attempt.owed &= number < step
            self._rewinds = range(self._rewinds.start + call.ok, self._rewinds.stop + 1)

    def _reopen(self, era: Era) -> None:
        """The disasters that found the stream closed stay no news to its reader."""
        reader, closed = self._reader, self._closed
        if reader and closed and not self._disasters.surely(reader, closed, "voters"):
            self._reader = Era(reader.least, era.most)
        self._closed = None

    def _may_be_lost(self, attempt: Attempt | None, era: Era) -> bool:
        if attempt is None:
            return self._disasters.maybe(Era(0, 0), era)
        return self._disasters.maybe(attempt.era, era, "disks" if attempt.evicted else None)

    def _lost_since(self, then: Era, era: Era) -> set[str]:
        """For a handle. It must be told if the ledger has lost what only memory held."""
        if self._disasters.surely(then, self._closed or era, "voters"):
            return {"data_lost"}
        return {"ok", "data_lost"} if self._disasters.maybe(then, era, "voters") else {"ok"}

    def _may_pass_for_new(self, era: Era) -> bool:
        """A script of attempt 0 looks new to a cluster that is founded anew. Readers are told."""
        first = not self._has_handles and 0 in self._rewinds
        return first and self._disasters.maybe(self._resumed or era, era, "everything")

    def _survived(self, attempt: Attempt | None, era: Era) -> bool:
        """Such a step may be offered before the loss of others is told."""
        return attempt is not None and self._disasters.maybe(attempt.era, era, "voters")

    def _informed(self, era: Era) -> Era:
        """The consumer needs no word of the disasters up to then."""
        return self._reader or Era(self._finished.least, era.most)

    def _answers(self, call: Call, era: Era) -> set[str]:
        attempt = self._steps.get(call.details.get("step", 0))
        lost = {"data_lost"} if self._may_be_lost(attempt, era) else set()
        # That the consumer was told is on disk before it opens another step.
        forgotten = self._last_rewind and all(
            self._disasters.maybe(self._last_rewind, era, holder) for holder in FATAL
        )
        rewound = {"rewound"} if self._rewind_is_news or forgotten else set()
        match call.op:
            case "put" | "close" if self._has_handles:
                return self._lost_since(self._writers, era)
            case "put" | "close" if self._may_pass_for_new(era):
                return {"ok", "data_lost"}
            case "put" | "attach" | "close":
                return self._lost_since(self._resumed or Era(0, era.most), era)
            case "lost_put":  # by a writer that has been told of a loss
                return {"data_lost"}
            case "stale_put":  # by one from before a rewind
                answers = self._lost_since(self._stale_writers, era)
                return {"rewound" if answer == "ok" else answer for answer in answers}
            case "late_put":  # by a command that began before a rewind
                return {"rewound", *lost}
            case "declare":
                return {"ok", *lost}
            case "get" if self._has_handles:
                return {"ok", "data_lost"} if self._may_be_lost(self._opened, era) else {"ok"}
            case "open" | "get" if attempt is None or not attempt.owed:
                return {"ok", "already_freed", "aborted", *lost, *rewound}
            case "open" | "get":
                return {"ok", *lost, *rewound}
            case "abort" if lost:  # The ledger may no longer know the step.
                return {"ok", "data_lost", "invalid_argument"}
            case "rewind" | "abort" if self._disasters.maybe(era, era, "voters"):
                return {"ok", "data_lost"}  # The disaster came during this very call.
            case "release" if not self._has_handles:
                # A cluster that is founded anew has never heard of the step.
                anew = self._disasters.maybe(self._opened.era, era, "everything")
                return {"ok", *rewound, *(["invalid_argument", "data_lost"] if anew else [])}
            case "next":
                answers = self._lost_since(self._informed(era), era)
                if "ok" in answers:
                    answers |= {"end_of_stream", *rewound}
                elif self._survived(attempt, era):
                    answers.add("ok")
                return answers - {"ok", "end_of_stream"} if self._must_hear_of_rewind else answers
        return {"ok"}

    def _hear(self, call: Call, era: Era) -> Iterator[str]:
        """The consumer is given an error."""
        step = call.details.get("step", 0)
        if call.code == "end_of_stream":
            yield from self._pass_over(call, era, list(self._steps))
        elif call.code == "rewound":
            self._must_hear_of_rewind = False
            for number in [number for number in self._archive if number >= call.details["from"]]:
                read = self._archive.pop(number)
                if not (read.rewound or read.in_doubt or self._steps.get(number) is read):
                    yield f"{call}, though step {number} was read since, and will not come again"
        elif call.code == "data_lost" and call.op == "next":
            for number, attempt in [*self._steps.items(), *self._archive.items()]:
                attempt.in_doubt |= number >= step and self._disasters.maybe(attempt.era, era)
            # Each loss is told once, so this one was a later era's.
            least = max(era.least, self._reader.least + 1 if self._reader else 1)
            era = Era(least, max(least, era.most))
        elif call.code == "data_lost" and (lost := self._steps.get(step)):
            lost.lost = True
        if call.op == "next" and self._has_handles:
            self._reader = era

    def _pass_over(self, call: Call, era: Era, steps: list[int]) -> Iterator[str]:
        for step in steps:
            attempt = self._steps.pop(step)
            if attempt.owed and not self._may_be_lost(attempt, era):
                yield f"{call}, passing over step {step}, which no fault excuses"
            elif attempt.owed and not attempt.in_doubt:
                yield f"{call}, with no word that step {step} was lost"
        for step, read in list(self._archive.items()):
            if read.rewound and not read.in_doubt:
                yield f"{call}, with no word that step {step} was rewound after it was read"
                del self._archive[step]

    def _open(self, call: Call, era: Era, step: int) -> Iterator[str]:
        self._rewind_is_news = False
        older = [number for number in self._steps if number < step]
        yield from self._pass_over(call, era, older if call.op == "next" else [])
        if step not in self._steps:
            yield f"{call}, which was released, aborted, rewound or passed over"
        self._opened = self._steps.get(step, Attempt(era))
        numbers = self._opened.number
        if self._disasters.maybe(Era(0, 0), era, "disks"):  # Rewinds may have gone with them.
            numbers = range(numbers.stop)
        number = call.details.get("attempt", numbers.start)
        may_have_leapt = numbers.stop > 1 and self._disasters.maybe(Era(0, 0), era)
        if number not in numbers and not (may_have_leapt and number >= LEAST_LEAP):
            yield f"{call}, as attempt {number}, not one in {numbers}"

    def _succeed(self, call: Call, era: Era) -> Iterator[str]:
        step = call.details.get("step", 0)
        if call.op in {"attach", "put", "rewind"}:
            self._in_use = era
        match call.op:
            case "new_reader":
                self._new_reader()
            case "attach":
                self._writers, self._resumed = era, self._resumed or era
            case "put":
                self._resumed = era if self._may_pass_for_new(era) else self._resumed
                self._steps[step].owed, self._resumed = True, self._resumed or era
            case "survey":
                for number in self._steps.keys() & {
                    *call.details["evicted"],
                    *call.details.get("durable", []),
                }:
                    attempt = self._steps[number]
                    attempt.evicted |= not self._disasters.maybe(attempt.era, era)
            case "next":
                if self._has_handles:
                    survived = self._survived(self._steps.get(step), era)
                    self._reader = self._informed(era) if survived else era
                yield from self._open(call, era, step)
            case "open":
                yield from self._open(call, era, step)
            case "get":
                if not self._has_handles:
                    yield from self._open(call, era, step)
                self.survivors_read += self._disasters.surely(self._opened.era, era, "voters")
                yield from self._read(call, step)
            case "release" if self._steps.get(step) is self._opened:
                del self._steps[step]
                if not self._disasters.maybe(self._opened.era, era):
                    self._finished = self._opened.era
                    if self._last_rewind and self._last_rewind.most < era.least:
                        self._last_rewind = None
            case "abort":
                self._steps.pop(step, None)
            case "rewind":
                for number, attempt in [*self._steps.items(), *self._archive.items()]:
                    attempt.rewound |= number >= step
                self._steps = {
                    number: kept for number, kept in self._steps.items() if number < step
                }
                self._resumed, self._stale_writers = era, self._writers
                self._must_hear_of_rewind = self._reader is not None

    def _read(self, call: Call, step: int) -> Iterator[str]:
        got = call.details["cells"]
        if got != dict.fromkeys(got, "fill") | self._opened.cells:
            yield f"{call}, with other bytes than those of the attempt that it opened"
        if self._opened.lost:
            yield f"{call}, though it had been reported lost"
        self._archive[step] = self._opened


def restarts_lose_nothing_in_silence(record: Record) -> Iterator[str]:
    for model, call, era in _replay(record):
        yield from model.follow(call, era)


def survivors_read(record: Record) -> int:
    """The gets of steps that had outlived most voters' logs."""
    models = set()
    for model, call, era in _replay(record):
        models.add(model)
        list(model.follow(call, era))
    return sum(model.survivors_read for model in models)


def _replay(record: Record) -> Iterator[tuple[Model, Call, Era]]:
    begun = list(record.events("disaster"))
    ended = [moment for moment, _ in record.events("recovered")]
    disasters = Disasters([event for _, event in begun])
    models = {
        name: Model(disasters, has_handles=not stream.scripted)
        for name, stream in record.streams.items()
        if stream.restarted
    }
    for call in record.every_call:
        if model := models.get(call.rank.stream):
            least = sum(record.order.before(moment, call.invoked) for moment in ended)
            most = sum(not record.order.before(call.returned, moment) for moment, _ in begun)
            yield model, call, Era(least, most)
