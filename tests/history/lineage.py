"""Checks the models of legs.py. All their programs share one clock, and one log.

A cell is what one writer writes and one reader reads of a step. A leg begins at a step before
which all were saved, so each step that survives belongs to the last leg that began at or before it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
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
WAITS = {"IncompleteError", "ProducerLostError"}


class Model:
    def __init__(self, way: Way, events: list[Event]) -> None:
        self.way = way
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

    def restarts_before(self, ns: int) -> list[int]:
        return [leg["first"] for leg in self.legs[1:] if leg["ns"] < ns]


def models(record: Record) -> list[Model]:
    events: dict[str, list[Event]] = defaultdict(list)
    for event in record.machines.get(0, []):
        if event["type"].startswith("leg_"):
            events[event["way"]].append(event)
    return [Model(WAYS[name], own) for name, own in events.items()]


def readers_end_with_the_last_legs(record: Record) -> Iterator[str]:
    for model in models(record):
        for rank in range(model.way.readers):
            yield from _follow_reader(model, rank)


def _follow_reader(model: Model, rank: int) -> Iterator[str]:
    """It keeps what it gets, and drops what it is told to."""
    results: dict[int, int | None] = {}
    released: set[int] = set()
    ended_after = None
    for event in (each for each in model.of("got", "released", "told") if each["rank"] == rank):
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
            if step > 0 and step - 1 not in results:
                yield f"{event}, passing over a step"
        elif code == "RewoundError" and step in model.restarts_before(event["ns"]):
            results = {number: leg for number, leg in results.items() if number < step}
            released &= results.keys()
        elif code == "EndOfStreamError":
            done = [leg["leg"] for leg in model.legs if model.has_finished(leg, event["ns"])]
            ended_after = next((leg for leg in done[::-1] if model.lineage(leg) == results), None)
            if ended_after is None:
                yield f"{event}, with other steps than any leg ended with"
        elif code not in WAITS and not (
            code == "AbortedError" and _may_be_discarded(model, event, results)
        ):
            yield f"{event}, for no cause"
    if ended_after != len(model.legs) - 1:
        yield f"reader {rank} of {model.way.name} never reached the end of the last leg"


def _may_be_discarded(model: Model, error: Event, results: dict[int, int | None]) -> bool:
    return any(first <= len(results) for first in model.restarts_before(error["ns"]))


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
            if any(event.get("exit_codes", [1])) and event["ns"] < killed_ns.get(event["leg"], inf):
                yield f"{event}"
        yield from (f"{each}" for each in model.of("hung", "reader_failed"))
        for opened in model.of("opened"):
            if opened["records"] < (saved := model.legs[opened["leg"]]["checkpoint"]):
                yield f"{opened}, though {saved} were saved"


def summary(record: Record) -> Iterator[str]:
    for model in models(record):
        kinds = Counter(event["type"] for event in model.events)
        saved = Counter(each["by"] for each in model.of("saved"))
        told = Counter(each["code"] for each in model.of("told"))
        struck = Counter(each["how"] for each in model.of("struck"))
        yield (
            f"{model.way.name}: {len(model.legs)} legs, {kinds['leg_writing']} parts written, "
            f"saved by {dict(saved)}, {kinds['leg_got']} gets, {kinds['leg_row']} rows of the "
            f"archive compared, readers told {dict(told)}, struck by {dict(struck)}"
        )
