"""Checks the steps that a status calls lost. `restarts` checks what their readers are told."""

from collections.abc import Iterator

from .order import Moment
from .record import Call, Event, Record


def only_lost_steps_are_shown_lost(record: Record) -> Iterator[str]:
    disasters = [moment for moment, _ in record.events("disaster")]
    seen: set[tuple[str, int, bool]] = set()
    for answered, status in record.events("status"):
        for buffer in status["buffers"] if status["quorum"] else []:  # Others may be stale.
            key = buffer["stream"], buffer["step"], status["protected"]
            if buffer["state"] != "lost" or key in seen:
                continue
            seen.add(key)
            asked = answered._replace(seconds=status["asked_ns"] / 1e9)
            if status["protected"]:
                yield f"{answered}: {buffer} is lost in a protected cluster"
            elif all(record.order.before(answered, disaster) for disaster in disasters):
                yield f"{answered}: {buffer} is lost, with no disaster"
            elif get := _read_after_all(record, buffer, asked, answered):
                yield f"{get}, though a status had called the step lost"


def _read_after_all(record: Record, buffer: Event, asked: Moment, answered: Moment) -> Call | None:
    """A restarter gets all of a step. It may also put the step again."""
    for call in record.every_call:
        if (call.rank.stream, call.step) != (buffer["stream"], buffer["step"]):
            continue
        if call.op == "put" and not record.order.before(call.returned, asked):
            return None
        if call.op == "get" and call.ok and record.order.before(answered, call.invoked):
            return call
    return None
