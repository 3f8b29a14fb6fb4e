"""Checks how the steps of a `pooled` stream are dealt to its workers."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .record import NO_ANSWER, RETRYABLE, Call, Record
from .subscribers import Written, steps_written

FINAL_ANSWERS = {
    "next": {"incomplete", "producer_lost", "end_of_stream"},
    "get": {"conflict", "already_freed"},
    "release": {"conflict"},
}


def judge_step(record: Record, written: Written, calls: list[Call]) -> Iterator[str]:
    taken = [call for call in calls if call.op == "next"]
    numbers = Counter(call.details["delivery"] for call in taken)
    for call in calls:
        delivery = call.details["delivery"]
        if call.op == "next" and numbers[delivery] > 1:
            yield f"{call}, but a second delivery was not marked"
        if call.op == "get" and call.ok and not written.explains(call):
            yield f"{call}, with bytes that were not put"
        if call.op == "release" and call.ok:
            if delivery < max(numbers):
                yield f"{call}, though another worker was given the step later"
        elif call.code == "already_freed" and not is_released_before(record, calls, call):
            yield f"{call}, though no worker had released it"


def is_released_before(record: Record, calls: list[Call], later: Call) -> bool:
    return any(
        call.op == "release"
        and call.may_take_effect
        and not record.order.before(later.returned, call.invoked)
        for call in calls
    )


def each_step_is_done_by_one_worker(record: Record) -> Iterator[str]:
    calls = [call for call in record.every_call if record.streams[call.rank.stream].workers]
    by_step: dict[tuple[str, int | None], list[Call]] = defaultdict(list)
    for call in calls:
        if call.code not in {"ok", NO_ANSWER, *RETRYABLE, *FINAL_ANSWERS.get(call.op, ())}:
            yield str(call)
        if "delivery" in call.details:
            by_step[call.rank.stream, call.step].append(call)
    for stream, steps in steps_written(calls).items():
        ends = [c for c in calls if c.code == "end_of_stream" and c.rank.stream == stream]
        for step, written in steps.items():
            yield from judge_step(record, written, by_step[stream, step])
            for end in ends:
                if not is_released_before(record, by_step[stream, step], end):
                    yield f"{end}, before step {step} was released"


def steps_redelivered(record: Record) -> int:
    return sum(c.op == "next" and c.details.get("delivery", 1) > 1 for c in record.every_call)
