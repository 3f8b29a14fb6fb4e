"""Checks the models of legs.py. All their programs share one clock, and one log.

A cell is what one writer writes and one reader reads of a step. A leg begins at a step before
which all were saved, so each step that survives belongs to the last leg that began at or before it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from math import inf
from operator import itemgetter
from pathlib import Path

from .record import Event, Record


@dataclass(frozen=True)
class Way:
    name: str
    writers: int
    readers: int
    is_netcdf: bool = True

    def stream(self, folder: Path) -> str:
        return str(folder.resolve() / "his.nc") if self.is_netcdf else f"legs-{folder.parent.name}"


WAYS = {
    way.name: way
    for way in (Way("calls", 6, 12, is_netcdf=False), Way("netcdf", 1, 2), Way("pnetcdf", 3, 2))
}
Span = tuple[float, float]
WAITS = {"IncompleteError", "ProducerLostError"}


class Model:
    def __init__(self, way: Way, events: list[Event], disasters: Sequence[Span] = ()) -> None:
        self.way = way
        self._disasters = disasters
        self.events = sorted(events, key=itemgetter("ns"))
        self.legs = self.of("begun")
        self._writes: dict[tuple[int, int, int], Event] = {}
        for write in self.of("writing"):
            self._writes.setdefault((write["leg"], write["step"], write["rank"]), write)
        self._first_saved = {each["leg"]: each["ns"] for each in reversed(self.of("saved"))}

    def of(self, *kinds: str) -> list[Event]:
        return [each for each in self.events if each["type"].removeprefix("leg_") in kinds]

    def author(self, seen: Event, reader: int, cells: list[int]) -> int | None:
        """The leg whose writers had all begun to write just that."""
        for leg in self.legs:
            keys = ((leg["leg"], seen["step"], rank) for rank in range(self.way.writers))
            writes = (write for key in keys if (write := self._writes.get(key)))
            if [each["cells"][reader] for each in writes if each["ns"] < seen["ns"]] == cells:
                return int(leg["leg"]) if seen["placed"] else None
        return None

    def lineage(self, last: int) -> dict[int, int]:
        """The leg of each step, once that leg has finished."""
        steps: dict[int, int] = {}
        for leg in self.legs[: last + 1]:
            steps = {step: of for step, of in steps.items() if step < leg["first"]}
            steps |= dict.fromkeys(range(leg["first"], leg["end"]), int(leg["leg"]))
        return steps

    def is_replaced(self, leg: int, step: int, ns: int) -> bool:
        later = (each for each in self.legs[leg + 1 :] if each["first"] <= step)
        return any(self._first_saved.get(each["leg"], inf) < ns for each in later)

    def has_finished(self, leg: Event, ns: int) -> bool:
        keys = ((leg["leg"], leg["end"] - 1, rank) for rank in range(self.way.writers))
        return all(key in self._writes and self._writes[key]["ns"] < ns for key in keys)

    def leg_that_left(
        self, results: dict[int, int | None], told_lost: set[int], doubted_from: float, ns: int
    ) -> int | None:
        """The last that had finished with just those steps, apart from reported losses."""
        for leg in (leg["leg"] for leg in reversed(self.legs) if self.has_finished(leg, ns)):
            lineage = self.lineage(leg)
            missing = lineage.keys() - results.keys() - told_lost
            if results.items() <= lineage.items() and all(each >= doubted_from for each in missing):
                return int(leg)
        return None

    def is_doomed(self, error: Event) -> bool:
        """Whether there has been a disaster that the program has not yet left behind."""
        earlier = [each for each in self.of("got", "ended") if each["ns"] < error["ns"]]
        if "rank" in error:  # A reader has once it gets a step of a later leg.
            gets = [each for each in earlier if each.get("rank") == error["rank"]]
            legs = [self.author(each, each["rank"], each["cells"]) for each in gets[-1:]]
        else:  # A model has once a later leg succeeds.
            legs = [each["leg"] for each in earlier if not any(each.get("exit_codes", [1]))]
        since = max((self.legs[leg]["ns"] for leg in legs if leg is not None), default=0)
        return any(began < error["ns"] and since < ended for began, ended in self._disasters)

    def last_step_kept(self) -> int:
        kept = [each["steps"] for each in self.of("archive")[-1:]] or [0] * self.way.is_netcdf
        for rank in range(self.way.readers):
            steps: set[int] = set()
            for event in (each for each in self.of("got", "told") if each["rank"] == rank):
                if event["type"] == "leg_got":
                    steps.add(event["step"])
                elif event["code"] == "RewoundError":
                    steps = {step for step in steps if step < event["step"]}
            kept.append(min(set(range(len(steps) + 1)) - steps))
        return max(0, int(min(kept)) - 1)

    def restarts_before(self, ns: int) -> list[int]:
        return [leg["first"] for leg in self.legs[1:] if leg["ns"] < ns]


def models(record: Record) -> list[Model]:
    events: dict[str, list[Event]] = defaultdict(list)
    for event in record.machines.get(0, []):
        if event["type"].startswith("leg_"):
            events[event["way"]].append(event)
    began, ended = ([e["ns"] for _, e in record.events(kind)] for kind in ("disaster", "recovered"))
    disasters = list(zip(began, [*ended, inf], strict=False))
    return [Model(WAYS[name], own, disasters) for name, own in events.items()]


def readers_end_with_the_last_legs(record: Record) -> Iterator[str]:
    for model in models(record):
        for rank in range(model.way.readers):
            yield from _follow_reader(model, rank)


def _follow_reader(model: Model, rank: int) -> Iterator[str]:
    """It keeps what it gets, and drops what it is told to."""
    results: dict[int, int | None] = {}
    released: set[int] = set()
    told_lost: set[int] = set()
    doubted_from = inf  # After a salvage, until the next rewind.
    ended_after = None
    for event in (e for e in model.of("got", "released", "told", "lost") if e["rank"] == rank):
        step, code = event["step"], event.get("code")
        if event["type"] == "leg_released":
            released.add(step)
        elif event["type"] == "leg_got":
            leg = model.author(event, rank, event["cells"])
            if leg is None:
                yield f"{event}, which no one leg had written"
            elif model.is_replaced(leg, step, event["asked_ns"]):
                yield f"{event}, of leg {leg}, after a later leg had saved steps from there"
            if step in released or results.setdefault(step, leg) != leg:
                yield f"{event}, again with no word of a rewind"
            if step > doubted_from:
                told_lost.update(range(int(doubted_from), step))
            if step > 0 and step - 1 not in results and step - 1 not in told_lost:
                yield f"{event}, passing over a step"
        elif (event["type"] == "leg_lost" or code == "DataLostError") and model.is_doomed(event):
            if code and step is not None:
                doubted_from = min(doubted_from, step)
            elif not code:
                told_lost.add(step)
        elif code == "RewoundError" and step in model.restarts_before(event["ns"]):
            results = {number: leg for number, leg in results.items() if number < step}
            released &= results.keys()
            told_lost.update(range(int(min(doubted_from, step)), step))
            told_lost = {number for number in told_lost if number < step}
            doubted_from = inf
        elif code == "EndOfStreamError":
            ended_after = model.leg_that_left(results, told_lost, doubted_from, event["ns"])
            if ended_after is None:
                yield f"{event}, with other steps than any leg ended with"
        elif code not in WAITS and not _may_be_discarded(model, event, len(results)):
            yield f"{event}, for no cause"
    if ended_after != len(model.legs) - 1:
        yield f"reader {rank} of {model.way.name} never reached the end of the last leg"


def _may_be_discarded(model: Model, error: Event, step: int) -> bool:
    restarts = model.restarts_before(error["ns"])
    return error.get("code") == "AbortedError" and any(first <= step for first in restarts)


def archives_have_the_last_legs(record: Record) -> Iterator[str]:
    for model in models(record):
        succeeded = {each["leg"] for each in model.of("ended") if each["exit_codes"] == [0]}
        lineages = {leg: model.lineage(leg) for leg in succeeded}
        for row in model.of("row"):
            legs = {model.author(row, *each) for each in enumerate(row["cells"])}
            if None in legs or len(legs) > 1:
                yield f"{row}, which no one leg had written"
            elif row["leg"] in succeeded and legs != {lineages[row["leg"]].get(row["step"])}:
                yield f"{row}, which is of leg {legs.pop()}"
        archives = {each["leg"]: each for each in model.of("archive")}
        yield from (f"{each}" for each in archives.values() if not each["in_order"])
        for leg in succeeded if model.way.is_netcdf else ():
            if archives.get(leg, {}).get("steps") != model.legs[leg]["end"]:
                yield f"{model.legs[leg]} succeeded, and left {archives.get(leg, 'no archive')}"


def legs_fail_only_when_killed(record: Record) -> Iterator[str]:
    for model in models(record):
        kills = [each for each in model.of("struck") if each["how"] in {"crash", "cancel"}]
        killed_ns = {each["leg"]: each["ns"] for each in reversed(kills)}
        for event in model.of("failed", "ended"):
            excused = event["ns"] > killed_ns.get(event["leg"], inf) or model.is_doomed(event)
            if any(event.get("exit_codes", [1])) and not excused:
                yield f"{event}"
        yield from (f"{each}" for each in model.of("hung", "reader_failed"))
        for opened in model.of("opened"):
            saved = model.legs[opened["leg"]]["checkpoint"]
            if opened["records"] < saved and not model.is_doomed(opened):
                yield f"{opened}, though {saved} were saved"


def summary(record: Record) -> Iterator[str]:
    for model in models(record):
        kinds = Counter(event["type"] for event in model.events)
        saved = Counter(each["by"] for each in model.of("saved"))
        told = Counter(each["code"] for each in model.of("told"))
        told["DataLostError"] += kinds["leg_lost"]
        struck = Counter(each["how"] for each in model.of("struck"))
        yield (
            f"{model.way.name}: {len(model.legs)} legs, {kinds['leg_writing']} parts written, "
            f"saved by {dict(saved)}, {kinds['leg_got']} gets, {kinds['leg_row']} rows of the "
            f"archive compared, readers told {dict(+told)}, struck by {dict(struck)}, "
            f"{kinds['leg_repeating']} rounds of repeats"
        )
