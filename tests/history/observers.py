"""Checks which step an observer is shown. `safety` checks its bytes and its errors."""

from collections.abc import Iterator

from .record import Call, Record
from .safety import groups_that_hold, unsealed

LOOK_AHEAD_STEPS = 8


def observers_see_the_newest_step(record: Record) -> Iterator[str]:
    newest: dict[str, int] = {}
    for call in record.calls:
        if call.op != "observe" or not call.ok:
            continue
        step, seen = call.details["step"], newest.get(call.process.name, -1)
        newest[call.process.name] = max(step, seen)
        if call.details["newer"] and step <= seen:
            yield f"{call}, after it had opened step {seen}"
        for later in range(step + 1, step + LOOK_AHEAD_STEPS):
            if _was_there_throughout(record, call, later):
                yield f"{call}, though step {later} was complete and not yet freed"


def kept_steps_wait_for_the_next(record: Record) -> Iterator[str]:
    for call in record.calls:
        stream = call.rank.stream
        if call.op == "peek" and call.code == "already_freed" and record.streams[stream].kept:
            later = (step for step in record.steps(stream) if step > call.details["step"])
            puts = (put for step in later for put in record.on_step(stream, step, "put"))
            if all(record.order.before(call.returned, put.invoked) for put in puts):
                yield f"{call}, before anybody had begun a later step"


def _was_there_throughout(record: Record, call: Call, step: int) -> bool:
    stream = call.rank.stream
    puts = [put for put in record.on_step(stream, step, "put") if record.done_before(put, call)]
    return not unsealed(record, stream, puts) and any(groups_that_hold(record, call, step))
