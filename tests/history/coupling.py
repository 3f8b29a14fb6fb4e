"""Checks the short streams of a `coupled` process, which makes one call at a time."""

from collections import Counter
from collections.abc import Iterator

from .record import RETRYABLE, Call, Record


class Round:
    """Three streams, until the wait for any of them ends."""

    def __init__(self) -> None:
        self._values: dict[tuple[str, int | None], list[int]] = {}
        self._sealed: Counter[str] = Counter()
        self._given: dict[tuple[str, int], int] = {}
        self._closed: set[str] = set()
        self._is_unsaved = False

    def follow(self, call: Call) -> Iterator[str]:
        member = call.details.get("member", "")
        match call.op, call.code:
            case "start_put", code if call.ok or code in RETRYABLE:
                self._values[member, call.step] = call.details["values"]
                self._is_unsaved = not call.ok
                for consumer in range(call.details["consumers"]):
                    self._given.setdefault((member, consumer), 0)
            case "put", "ok":
                self._is_unsaved = False
            case "seal", "ok":
                self._sealed[member] += 1
            case ("seal", "cancelled") | ("put", "conflict") if self._is_unsaved:
                pass
            case "subscribe", "ok" | "conflict":
                if call.ok == call.details["may_skip"]:
                    yield "though just the monitor would free the backlog"
            case "close", "ok":
                self._closed.add(member)
            case _:
                yield from self._follow_reader(call, member)

    def _follow_reader(self, call: Call, member: str) -> Iterator[str]:
        match call.op, call.code:
            case "next", "ok":
                reader = member, call.details["consumer"]
                if call.step != self._given[reader]:
                    yield f"where step {self._given[reader]} was due"
                self._given[reader] += 1
            case "next", "end_of_stream":
                for (stream, consumer), given in self._given.items():
                    if given < self._sealed[stream] or stream not in self._closed:
                        yield f"while consumer {consumer} of {stream} was owed steps"
            case "get", "ok":
                if call.details["values"] != self._values[member, call.step]:
                    yield "with a hole, or values that were not put"
            case _, code if not call.ok and code not in RETRYABLE:
                yield "for no reason"


def coupled_streams_arrive_whole(record: Record) -> Iterator[str]:
    rounds: dict[str, Round] = {}
    for call in record.every_call:
        if record.streams[call.rank.stream].coupled:
            now = rounds.setdefault(call.process.name, Round())
            yield from (f"{call}, {wrong}" for wrong in now.follow(call))
            if call.code == "end_of_stream":
                del rounds[call.process.name]
