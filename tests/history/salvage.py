"""Checks what a restarter is told when most voters come back empty. It makes one call at a time.

An era is the number of salvages so far. A call that overlaps one may belong to either era, so
everything that a call leaves behind is known to be from between two eras.
"""

from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from .record import NO_ANSWER, RETRYABLE, Call, Record

UNKNOWN = frozenset({NO_ANSWER, *RETRYABLE})


class Era(NamedTuple):
    least: int
    most: int

    def may_follow(self, other: "Era") -> bool:
        return self.most > other.least

    def follows(self, other: "Era") -> bool:
        return self.least > other.most


class Attempt(NamedTuple):
    era: Era  # of its first put
    cells: dict[str, str]


class Model:
    """One stream, with one set of writers and one reader."""

    def __init__(self) -> None:
        self._steps: dict[int, Attempt] = {}  # put since the last rewind, and not released
        self._gap: set[int] = set()  # lost below a rewind, until the group finishes a new step
        self._resumed: Era | None = None  # the first attach, or the last rewind
        self._finished = Era(0, 0)  # of the step that was last released
        self._writers = Era(0, 0)
        self._opened = Era(0, 0)
        self._new_reader()

    def _new_reader(self) -> None:
        self._reader: Era | None = None  # of its last answer
        self._told_from = inf  # the lowest step that it has heard is in doubt
        self._may_hear_of_rewind = self._must_hear_of_rewind = False

    def follow(self, call: Call, era: Era) -> Iterator[str]:
        if call.op == "rewind" and call.may_take_effect:
            self._may_hear_of_rewind = True
        if call.code in UNKNOWN:
            return
        if call.code not in (allowed := self._answers(call, era)):
            yield f"{call}, in place of {' or '.join(sorted(allowed))}"
        if call.op == "next":
            yield from self._follow_next(call, era)
        elif call.ok:
            yield from self._succeed(call, era)

    def _answers(self, call: Call, era: Era) -> set[str]:
        def lost_since(then: Era) -> set[str]:
            if era.follows(then):
                return {"data_lost"}
            return {"ok", "data_lost"} if era.may_follow(then) else {"ok"}

        match call.op:
            case "put" | "close":
                return lost_since(self._writers)
            case "old_put" | "open":  # Both are tried only after word of a loss.
                return {"data_lost"}
            case "attach":
                return lost_since(self._resumed or Era(0, era.most))
            case "get":
                return lost_since(self._opened)
            case "next":
                answers = lost_since(self._reader or Era(self._finished.least, era.most))
                if "ok" in answers and self._may_hear_of_rewind:
                    answers.add("rewound")
                return answers - {"ok"} if self._must_hear_of_rewind else answers
        return {"ok"}

    def _follow_next(self, call: Call, era: Era) -> Iterator[str]:
        lost = self._gap | {step for step, put in self._steps.items() if era.follows(put.era)}
        if call.code == "data_lost":
            # Each loss is told once, so this one was a later era's.
            least = max(era.least, self._reader.least + 1 if self._reader else 1)
            era = Era(least, max(least, era.most))
            self._told_from = min(self._told_from, call.details["step"])
        self._reader = era
        if call.code == "rewound":
            self._must_hear_of_rewind = False
        elif min(lost, default=inf) < self._told_from:
            yield f"{call}, with no word that step {min(lost)} was lost"
        if call.ok:
            self._opened, self._may_hear_of_rewind = era, False
            if call.step != min(self._steps, default=None) or call.step in lost:
                yield f"{call}, when steps {set(self._steps)} were put and {lost} were lost"

    def _succeed(self, call: Call, era: Era) -> Iterator[str]:
        step = call.details.get("step", 0)
        match call.op:
            case "new_reader":
                self._new_reader()
            case "attach":
                self._writers, self._resumed = era, self._resumed or era
            case "put":
                put = self._steps.setdefault(step, Attempt(era, {}))
                put.cells.update(call.details["cells"])
            case "get" if step in self._steps:
                got = call.details["cells"]
                if got != dict.fromkeys(got, "fill") | self._steps[step].cells:
                    yield f"{call}, with other bytes than those of the attempt that it opened"
            case "release" if step in self._steps:
                put = self._steps.pop(step)
                if not era.may_follow(put.era):
                    self._finished, self._told_from = put.era, inf
                self._gap.clear()
            case "rewind":
                self._gap = {each for each in self._gap | self._steps.keys() if each < step}
                self._steps, self._resumed = {}, era
                self._must_hear_of_rewind = self._reader is not None


def salvages_lose_nothing_in_silence(record: Record) -> Iterator[str]:
    begun = [moment for moment, _ in record.events("voters_lost")]
    ended = [moment for moment, _ in record.events("salvaged")]
    models = {name: Model() for name, stream in record.streams.items() if stream.salvaged}
    for call in record.every_call:
        if model := models.get(call.rank.stream):
            least = sum(record.order.before(moment, call.invoked) for moment in ended)
            most = sum(not record.order.before(call.returned, moment) for moment in begun)
            yield from model.follow(call, Era(least, most))
