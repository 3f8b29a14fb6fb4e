"""Checks that no answer is wrong. Each yields a line for every violation that the record proves."""

from collections import defaultdict
from collections.abc import Iterator, Set

from .order import Moment
from .record import NO_ANSWER, RETRYABLE, Call, Event, Rank, Record, domain_of

OPENS = ("next", "open")
RELEASES = ("release", "give_up")
STEP_IS_GONE = frozenset({"already_freed", "aborted"})
SHARED_BYTES = 8
CANCELLED = "cancelled by the recorder"

# What each call may answer besides success and a retryable error. Other checks ask for the cause.
FINAL_ANSWERS: dict[str, Set[str]] = {
    "put": {"conflict", *STEP_IS_GONE},
    "next": {"incomplete", "producer_lost", "end_of_stream"},
    "open": {"incomplete", "producer_lost", "end_of_stream", *STEP_IS_GONE},
    "observe": {"incomplete", "producer_lost", "end_of_stream"},
    "peek": STEP_IS_GONE,
    "give_up": {"conflict"},
    "fenced_put": {"fenced"},
    "fenced_close": {"fenced"},
}


def answers_are_allowed(record: Record) -> Iterator[str]:
    told: set[str] = set()
    for call in record.calls:
        if _doubts_an_empty_stream(record, call) and call.process.name not in told:
            told.add(call.process.name)
        elif call.code not in {"ok", NO_ANSWER, *RETRYABLE, *FINAL_ANSWERS.get(call.op, ())}:
            yield str(call)


def _doubts_an_empty_stream(record: Record, call: Call) -> bool:
    """After a salvage, a stream that closes with no step looks like one whose steps were lost."""
    if call.code != "data_lost" or call.op not in OPENS:
        return False
    return (
        any("voters" in disaster["loses"] for _, disaster in record.events("disaster"))
        and _may_be_closed(record, call)
        and _may_be_empty(record, call.rank.stream)
    )


def _may_be_empty(record: Record, stream: str) -> bool:
    puts = (put for step in record.steps(stream) for put in record.on_step(stream, step, "put"))
    return not any(put.ok for put in puts)


def _may_be_closed(record: Record, call: Call) -> bool:
    """Only a step tells the cluster how many participants there are."""
    stream = call.rank.stream
    closes = record.on_step(stream, None, "close")
    closed = {close.rank for close in closes if record.may_explain(close, call)}
    if len(closed) == record.streams[stream].participants:
        return True
    return bool(closed) and _may_be_empty(record, stream)


def retryable_errors_come_at_the_timeout(record: Record) -> Iterator[str]:
    for call in record.every_call:
        took = call.returned.seconds - call.invoked.seconds
        early = took < call.details["timeout_ms"] / 1000 / 2
        # The recorder's own cancellations, and calls that are recorded from their middle.
        excused = call.details.get("message") == CANCELLED or call.op in {"racing_get", "late_put"}
        if call.code in RETRYABLE and early and not excused:
            yield f"{call}, after {took:.3f} s of a timeout of {call.details['timeout_ms']} ms"


def opens_follow_all_seals(record: Record) -> Iterator[str]:
    for call in record.calls:
        if call.op in {*OPENS, "observe"} and call.ok:
            puts = [put for put in record.beside(call, "put") if record.may_explain(put, call)]
            if missing := unsealed(record, call.rank.stream, puts):
                yield f"{call}, before participants {missing} sealed"
            if not call.details["as_declared"]:
                yield f"{call}, with a declaration that nobody made"


def unsealed(record: Record, stream: str, puts: list[Call]) -> list[int]:
    sealed = {put.rank.number for put in puts if put.details["seal"]}
    return sorted(set(range(record.streams[stream].participants)) - sealed)


def parts_of(puts: list[Call]) -> list[list[Call]]:
    """Groups a step's puts into the attempts at the same boxes."""
    parts: dict[tuple[Rank, int], list[Call]] = defaultdict(list)
    for put in puts:
        parts[put.rank, put.details["part"]].append(put)
    return list(parts.values())


def gets_return_what_was_put(record: Record) -> Iterator[str]:
    for stream in record.streams:
        for step in record.steps(stream):
            yield from _step_reads_back(record, stream, step)


def _step_reads_back(record: Record, stream: str, step: int) -> Iterator[str]:
    """One version of each part, an acknowledged one if any, must explain all gets of the step."""
    gets = [get for get in record.on_step(stream, step, "get", "peek") if get.ok]
    written: set[str] = set()
    for attempts in parts_of(record.on_step(stream, step, "put")):
        written.update(attempts[0].details["cells"])
        saved = [put.details["cells"] for put in attempts if put.ok]
        candidates = [put for put in attempts if not saved or put.details["cells"] in saved]
        for get in gets:
            candidates = [
                put for put in candidates if record.may_explain(put, get) and _agree(put, get)
            ]
            if not candidates:
                yield f"{get}, with other bytes than those of {attempts[0]} and its repeats"
                break
    for call in record.on_step(stream, step, "get", "peek", "holes"):
        for cell, seen in call.details.get("cells", {}).items():
            if call.op != "holes" and cell not in written and seen != "fill":
                yield f"{call}, with bytes in cell {cell}, which nobody put"
            if call.op == "holes" and seen != ("none" if cell in written else "all"):
                yield f"{call}, which cover {seen} of cell {cell}"


def _agree(put: Call, get: Call) -> bool:
    got = get.details["cells"]
    return all(got.get(cell, sent) == sent for cell, sent in put.details["cells"].items())


def gets_keep_to_their_memory(record: Record) -> Iterator[str]:
    for call in record.every_call:
        if call.details.get("strayed"):
            yield f"{call}, writing beside its boxes{'' if call.ok else ', or after it had ended'}"


def retries_agree(record: Record) -> Iterator[str]:
    for stream in record.streams:
        for step in record.steps(stream):
            for attempts in parts_of(record.on_step(stream, step, "put")):
                for put in attempts:
                    yield from _retry_is_answered_rightly(record, put, attempts)


def _retry_is_answered_rightly(record: Record, put: Call, attempts: list[Call]) -> Iterator[str]:
    same = [other for other in attempts if other.details["cells"] == put.details["cells"]]
    rivals = [other for other in attempts if other.details["cells"] != put.details["cells"]]
    if put.ok and any(record.done_before(rival, put) for rival in rivals):
        yield f"{put}, after other bytes were acknowledged for the same boxes"
    if put.code == "conflict":
        if any(other.ok for other in same):
            yield f"{put}, though the same bytes were acknowledged"
        elif not any(record.may_explain(rival, put) for rival in rivals):
            yield f"{put}, though no other bytes were put"


def freed_only_after_all_release(record: Record) -> Iterator[str]:
    for call in record.calls:
        if call.code not in STEP_IS_GONE:
            continue
        if call.op != "open":
            for group in groups_that_hold(record, call, call.step):
                yield f"{call}, before group {group} released it"
        elif not any(
            record.may_explain(each, call) for each in _releases(record, call.rank, call.step)
        ):
            yield f"{call}, before this consumer released it"


def groups_that_hold(record: Record, call: Call, step: int | None) -> Iterator[str]:
    """Those that cannot have been done with `step` when `call` returned."""
    releases = record.on_step(call.rank.stream, step, *RELEASES)
    for group, size in record.streams[call.rank.stream].groups.items():
        own = [e for e in releases if e.rank.group == group and record.may_explain(e, call)]
        if all(each.op != "give_up" for each in own) and len({each.rank for each in own}) < size:
            yield group


def queue_limits_hold(record: Record) -> Iterator[str]:
    for name, stream in record.streams.items():
        for step in record.steps(name) if stream.queue_limit else ():
            puts = record.on_step(name, step, "put")
            put = next((each for each in puts if each.ok), None)
            if put is None:
                continue
            # Only steps that were there before this one can have got its room.
            queued = [
                older
                for older in range(max(0, step - 2 * stream.queue_limit), step)
                if any(groups_that_hold(record, put, older))
                and any(
                    all(record.done_before(earlier, each) for each in puts)
                    for earlier in record.on_step(name, older, "put")
                )
            ]
            if len(queued) >= stream.queue_limit:
                yield f"{put}, while steps {queued} were not yet freed"


def each_step_is_delivered_once(record: Record) -> Iterator[str]:
    """`next` never offers a released step, and never passes over one that is still owed."""
    for call in record.calls:
        if call.op == "next" and any(
            record.done_before(each, call) for each in _releases(record, call.rank, call.step)
        ):
            yield f"{call}, which this consumer had released"
    for call, step in _steps_passed_over(record):
        if not given_up(record, call, step):
            yield f"{call}, passing over step {step}"


def whole_group_hears_of_a_give_up(record: Record) -> Iterator[str]:
    told = {(call.rank, call.step) for call in record.calls if call.code == "incomplete"}
    for call, step in _steps_passed_over(record):
        if given_up(record, call, step) and (call.rank, step) not in told:
            yield f"{call}, with no word of step {step}, which another rank gave up"
    for call in record.calls:
        if call.op == "give_up" and call.code == "conflict" and not _may_be_read(record, call):
            yield f"{call}, though its group had not tried to open the complete step"


def _may_be_read(record: Record, give_up: Call) -> bool:
    """Whether the step may be complete, and an open of the group got it or waited for it."""
    puts = [put for put in record.beside(give_up, "put") if record.may_explain(put, give_up)]

    def may_have_got_it(call: Call) -> bool:
        if call.ok or call.op == "open":
            return call.step == give_up.step
        over = min(call.returned, Moment(call.process.machine, call.process.ended))
        return not all(record.order.before(over, put.invoked) for put in puts)

    return not unsealed(record, give_up.rank.stream, puts) and any(
        each.op in OPENS
        and (each.rank.stream, each.rank.group) == (give_up.rank.stream, give_up.rank.group)
        and record.may_explain(each, give_up)
        and may_have_got_it(each)
        for each in record.calls
    )


def given_up(record: Record, call: Call, step: int | None) -> bool:
    return any(
        each.rank.group == call.rank.group and record.may_explain(each, call)
        for each in record.on_step(call.rank.stream, step, "give_up")
    )


def _steps_passed_over(record: Record) -> Iterator[tuple[Call, int]]:
    nexts: dict[Rank, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.op == "next" and call.code in {"ok", "incomplete", "end_of_stream"}:
            nexts[call.rank].append(call)
    for rank, calls in nexts.items():
        owed = record.steps(rank.stream)[::-1]
        for call in calls:
            undeclared = []
            while owed and (call.step is None or owed[-1] < call.step):
                step = owed.pop()
                if _may_be_declared_later(record, call, step):
                    undeclared.append(step)
                elif _passes_over(record, call, step):
                    yield call, step
            owed += reversed(undeclared)


def _may_be_declared_later(record: Record, call: Call, step: int) -> bool:
    if call.step is None or not record.streams[call.rank.stream].swapped:
        return False
    return not any(
        record.done_before(put, call) for put in record.on_step(call.rank.stream, step, "put")
    )


def _releases(record: Record, rank: Rank, step: int | None) -> list[Call]:
    return [each for each in record.on_step(rank.stream, step, *RELEASES) if each.rank == rank]


def _passes_over(record: Record, call: Call, step: int) -> bool:
    acknowledged = any(put.ok for put in record.on_step(call.rank.stream, step, "put"))
    releases = _releases(record, call.rank, step)
    return acknowledged and not any(record.may_explain(each, call) for each in releases)


def errors_have_a_cause(record: Record) -> Iterator[str]:
    for call in record.calls:
        stream = call.rank.stream
        if call.code == "incomplete":
            puts = [put for put in record.beside(call, "put") if record.done_before(put, call)]
            if not given_up(record, call, call.step) and not unsealed(record, stream, puts):
                yield f"{call}, after every seal was acknowledged"
        elif call.code == "end_of_stream":
            if not _may_be_closed(record, call):
                yield f"{call}, before every participant closed"
            if any(put.ok for put in record.beside(call, "put")):
                yield f"{call}, though the step has an acknowledged put"


def sightings(record: Record) -> Iterator[tuple[Moment, Event, list[Call]]]:
    """Each buffer of each status, with all the puts that were ever made to it."""
    for moment, status in record.events("status"):
        for buffer in status["buffers"]:
            if (stream := record.streams.get(buffer["stream"])) and not stream.has_own_checks:
                yield moment, buffer, record.on_step(buffer["stream"], buffer["step"], "put")


def retries_are_counted_once(record: Record) -> Iterator[str]:
    for moment, buffer, puts in sightings(record):
        put = sum(part[0].details["bytes"] for part in parts_of(puts))
        put += SHARED_BYTES if record.streams[buffer["stream"]].kept else 0
        if buffer["written_bytes"] > put:
            yield f"{moment}: {buffer} holds more than was put"


def cover_is_as_promised(record: Record) -> Iterator[str]:
    for moment, status in record.events("status"):
        domains = len({domain_of(node, status) for node in status["nodes"]})
        promised = min(status["parity_fragments"], 2 if domains >= 5 else 1)
        if status["protected"] and status["losses_covered"] != promised:
            yield f"{moment}: protected against {status['losses_covered']} losses, not {promised}"
