"""Changes a real record in ways that break a promise, to show that the checks would notice."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from operator import itemgetter

from . import lineage, liveness, safety
from .lineage import Model
from .record import Call, Event, Record

Check = Callable[[Record], Iterator[str]]
# The events to change, and their new fields. It raises StopIteration if the record has none.
Change = Callable[[Record], list[tuple[Event, Event]]]
ERASED = {"type": "erased"}


def _gets(record: Record) -> Iterator[Call]:
    return (call for call in record.calls if call.op == "get" and call.ok)


def _other_bytes(how: str, record: Record) -> list[tuple[Event, Event]]:
    get, cell = next(
        (get, cell)
        for get in _gets(record)
        for put in record.beside(get, "put")
        if put.ok
        and how
        == ("carried" if record.streams[get.rank.stream].carried else put.details.get("how"))
        for cell in put.details["cells"].keys() & get.details["cells"].keys()
    )
    return [(get.details["cells"], {cell: "wrong"})]


def _unsealed(record: Record) -> list[tuple[Event, Event]]:
    puts = record.beside(next(_gets(record)), "put")
    return [(put.details, {"seal": False}) for put in puts if put.rank.number == 0]


def _rack_exposed(record: Record) -> list[tuple[Event, Event]]:
    last = max((each for _, each in record.events("status")), key=itemgetter("ns"))
    return [
        (next(each for each in [last] if each.get("survives") == "rack"), {"rack_protected": False})
    ]


def _last(model: Model, kind: str) -> Event:
    return next(reversed(model.of(kind)))


def _redone(model: Model) -> tuple[Event, Event]:
    """Two gets of a step by reader 0, of different legs."""
    gets = [each for each in model.of("got") if each["rank"] == 0]
    return next(
        (old, new)
        for place, old in enumerate(gets)
        for new in gets[place:]
        if old["step"] == new["step"] and old["cells"] != new["cells"]
    )


def _stale_get(model: Model) -> list[tuple[Event, Event]]:
    old, new = _redone(model)
    return [(new, {"cells": old["cells"]})]


def _mixed_get(model: Model) -> list[tuple[Event, Event]]:
    old, new = _redone(model)
    return [(new, {"cells": old["cells"][:1] + new["cells"][1:] if model.way.writers > 1 else [0]})]


def _silent_rewind(model: Model) -> list[tuple[Event, Event]]:
    old, new = _redone(model)
    return [(each, ERASED) for each in model.of("told") if old["ns"] < each["ns"] < new["ns"]]


def _missed_step(model: Model) -> list[tuple[Event, Event]]:
    step = _last(model, "got")["step"]
    return [(each, ERASED) for each in model.of("got") if each["step"] == step]


def _delivered_twice(model: Model) -> list[tuple[Event, Event]]:
    got = _last(model, "got")
    released = (each for each in model.of("released")[::-1] if each["rank"] == got["rank"])
    return [(next(released), {"ns": got["ns"] - 1})]


def _stale_row(model: Model) -> list[tuple[Event, Event]]:
    last = {each["step"]: each for each in model.of("row") if each["leg"] == len(model.legs) - 1}
    old = next(e for e in model.of("row") if last.get(e["step"], e)["cells"] != e["cells"])
    return [(last[old["step"]], {"cells": old["cells"]})]


def _altered(kind: str, fields: Event) -> Callable[[Model], list[tuple[Event, Event]]]:
    return lambda model: [(_last(model, kind), fields)]


def _unexcused(kind: str, fields: Event) -> Callable[[Model], list[tuple[Event, Event]]]:
    """After a disaster, that would break no promise."""
    return lambda model: [(next(e for e in model.of(kind) if not model.is_doomed(e)), fields)]


READERS = lineage.readers_end_with_the_last_legs
ARCHIVES = lineage.archives_have_the_last_legs
LEGS = lineage.legs_fail_only_when_killed
OF_MODELS: dict[str, tuple[Check, Callable[[Model], list[tuple[Event, Event]]]]] = {
    "a get of a discarded leg": (READERS, _stale_get),
    "a get that mixes legs": (READERS, _mixed_get),
    "a get before the write": (READERS, _altered("writing", {"ns": 1 << 62})),
    "a get with another time": (READERS, _altered("got", {"placed": False})),
    "a rewind in silence": (READERS, _silent_rewind),
    "a saved step that never comes": (READERS, _missed_step),
    "a released step that comes again": (READERS, _delivered_twice),
    "a reported loss": (READERS, _unexcused("told", {"code": "DataLostError"})),
    "an early end": (READERS, _altered("told", {"ns": 0})),
    "a row with other bytes": (ARCHIVES, _altered("row", {"cells": [[0]]})),
    "a row of a discarded leg": (ARCHIVES, _stale_row),
    "a short archive": (ARCHIVES, _altered("archive", {"steps": 1})),
    "a file that forgets saved records": (LEGS, _unexcused("opened", {"records": -1})),
    "a launch that fails by itself": (LEGS, _altered("ended", {"exit_codes": [1], "ns": 0})),
}
OF_CALLS: dict[str, tuple[Check, Change]] = {
    "other bytes of a started put": (
        safety.gets_return_what_was_put,
        partial(_other_bytes, "started"),
    ),
    "other bytes of a draft": (safety.gets_return_what_was_put, partial(_other_bytes, "draft")),
    "other bytes among carriers": (
        safety.gets_return_what_was_put,
        partial(_other_bytes, "carried"),
    ),
    "an open before a seal": (safety.opens_follow_all_seals, _unsealed),
    "a rack that stays exposed": (liveness.everything_finishes, _rack_exposed),
}


@contextmanager
def _applied(changes: list[tuple[Event, Event]]) -> Iterator[None]:
    originals = [dict(event) for event, _ in changes]
    for event, fields in changes:
        event.update(fields)
    yield
    for (event, _), original in zip(changes, originals, strict=True):
        event.update(original)


def doctored(record: Record) -> dict[str, bool]:
    """For each change that the record allows, whether its check then found more."""
    trials = [(name, check, partial(change, record)) for name, (check, change) in OF_CALLS.items()]
    for model in lineage.models(record):
        for name, (check, alter) in OF_MODELS.items():
            trials.append((f"{model.way.name}: {name}", check, partial(alter, model)))
    before = {check: set(check(record)) for check in {check for _, check, _ in trials}}
    noticed = {}
    for name, check, find in trials:
        with suppress(StopIteration), _applied(find()):
            noticed[name] = any(line not in before[check] for line in check(record))
    return noticed


def report_doctored(record: Record) -> bool:
    noticed = doctored(record)
    missed = [name for name, found in noticed.items() if not found]
    print(f"{len(noticed) - len(missed)} of {len(noticed)} doctored records were rejected")
    for name in missed:
        print(f"UNNOTICED {name}")
    return not missed
