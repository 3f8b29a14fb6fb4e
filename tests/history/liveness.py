"""Checks that nothing hangs. Durations are only ever measured on a single machine's clock."""

import signal
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import groupby, pairwise
from math import inf
from operator import itemgetter

from .order import Moment
from .record import Call, Event, Process, Rank, Record
from .safety import OPENS, RELEASES, unsealed

SLACK_SECONDS = 3.0  # for scheduling delays on a busy machine
BLIND_SECONDS = 1.5  # Samples of the status that are further apart say nothing of the time between.
MOST_STALL_SECONDS = 10.0  # that one wait is excused

Interval = tuple[float, float]


def is_healthy(status: Event) -> bool:
    nodes_are_up = all(node["up"] and node["state"] == "up" for node in status["nodes"])
    return bool(status["quorum"] and status["protected"] and nodes_are_up)


def is_whole(status: Event) -> bool:
    """Healthy, and with a rack's loss covered if it was founded for that."""
    return is_healthy(status) and (status.get("survives") != "rack" or status["rack_protected"])


def is_empty(status: Event) -> bool:
    used = any(node["memory_used"] or node["flash_used"] for node in status["nodes"])
    return not used and not status["buffers"]


def leaders_of(status: Event) -> list[int]:
    return [node["pid"] for node in status["nodes"] if node["leader"]]


def span_of(call: Call) -> Interval:
    """For how long it certainly lasted."""
    return call.invoked.seconds, min(call.returned.seconds, call.process.last_alive)


def gaps(window: Interval, intervals: list[Interval]) -> list[Interval]:
    """The stretches of `window` that none of the intervals touches."""
    start, end = window
    found = []
    for low, high in [*sorted(intervals), (end, inf)]:
        if start < min(low, end):
            found.append((start, min(low, end)))
        start = max(start, high)
    return found


def longest_wait(process: Process, window: Interval, excused: Sequence[Interval] = ()) -> float:
    """A pause or an excuse starts the wait afresh. A stall only takes off its own time."""

    def waited(start: float, end: float) -> float:
        running = sum(high - low for low, high in gaps((start, end), process.stalls))
        return max(running, end - start - MOST_STALL_SECONDS)

    return max((waited(*gap) for gap in gaps(window, [*excused, *process.pauses])), default=0)


def calls_keep_their_timeouts(record: Record) -> Iterator[str]:
    for call in record.every_call:
        if (late := lateness(call)) > SLACK_SECONDS:
            yield f"{call}, {late:.1f} s after its timeout of {call.details['timeout_ms']} ms"


def lateness(call: Call) -> float:
    timeout: float = call.details["timeout_ms"] / 1000
    start, end = span_of(call)
    with_a_core = end - start - min(call.starved, MOST_STALL_SECONDS)
    return min(longest_wait(call.process, (start, end)), with_a_core) - timeout


def stretches(
    record: Record,
    machine: int,
    look: Callable[[Event], object],
    is_well: Callable[[Event], bool] = is_healthy,
) -> Iterator[tuple[object, Interval]]:
    """When close samples of a cluster that was well all looked the same, and how."""

    def view(sample: Event) -> object:
        return sample["type"] == "status" and is_well(sample) and look(sample)

    samples = [each for each in record.machines[machine] if each["type"] in {"status", "no_status"}]
    for seen, run in groupby(samples, view):
        times = [sample["ns"] / 1e9 for sample in run]
        blind = [(start, end) for start, end in pairwise(times) if end - start > BLIND_SECONDS]
        if seen:
            whole = gaps((times[0], times[-1]), [*blind, *record.cuts(machine)])
            yield from ((seen, stretch) for stretch in whole)


def troubled_times(record: Record, machine: int) -> list[Interval]:
    """All times but those at which the cluster was healthy, with one leader and no restart."""

    def processes(status: Event) -> list[tuple[int, bool]]:
        return [(node["pid"], node["leader"]) for node in status["nodes"]]

    return gaps((-inf, inf), [stretch for _, stretch in stretches(record, machine, processes)])


def terms(record: Record, machine: int) -> list[Interval]:
    """When one leader had a quorum, whatever else was wrong."""
    return [term for _, term in stretches(record, machine, leaders_of, itemgetter("quorum"))]


def waits(record: Record) -> Iterator[tuple[Call, int]]:
    """Each open, and the step it waited for. Steps count up from 0."""
    oldest: dict[Rank, int] = defaultdict(int)
    released: set[tuple[Rank, int | None]] = set()
    for call in record.calls:
        if call.op in RELEASES:
            released.add((call.rank, call.step))
            if not record.streams[call.rank.stream].swapped:
                oldest[call.rank] = call.details["step"]
            while (call.rank, oldest[call.rank]) in released:
                oldest[call.rank] += 1
        elif call.op in OPENS:
            yield call, oldest[call.rank] if call.step is None else call.step


def readers_hear_of_missing_producers(record: Record) -> Iterator[str]:
    troubled = {machine: troubled_times(record, machine) for machine in record.machines}
    for call, step in waits(record):
        stream, machine = call.rank.stream, call.process.machine
        limit = record.streams[stream].fill_timeout_ms / 1000 + SLACK_SECONDS
        start, end = span_of(call)
        if end - start <= limit:
            continue
        excused = [*troubled[machine], *_excuses(record, call, step)]
        if (waited := longest_wait(call.process, (start, end), excused)) > limit:
            yield f"{call}, after {waited:.1f} s in which unsealed step {step} received nothing"


def _excuses(record: Record, call: Call, step: int) -> Iterator[Interval]:
    """When the step may have been without room, receiving a put, or complete."""
    order, machine = record.order, call.process.machine
    puts = sorted(
        record.on_step(call.rank.stream, step, "put"),
        key=lambda put: order.earliest(put.invoked, machine),
    )
    yield -inf, min((order.latest(put.returned, machine) for put in puts if put.ok), default=inf)
    for count, put in enumerate(puts, 1):
        over = order.latest(
            min(put.returned, Moment(put.process.machine, put.process.ended)), machine
        )
        complete = not unsealed(record, call.rank.stream, puts[:count])
        yield order.earliest(put.invoked, machine), inf if complete else over


def everything_finishes(record: Record) -> Iterator[str]:
    for process in record.processes.values():
        if process.exit_code not in {0, -signal.SIGKILL}:
            yield f"{process.name} ended with {process.exit_code}"
    finished = {process.rank for process in record.processes.values() if process.exit_code == 0}
    for stream in record.streams.values():
        yield from (f"{rank} never finished" for rank in stream.ranks() if rank not in finished)
    for machine in sorted({process.machine for process in record.processes.values()}):
        events = record.machines[machine]
        last = next((each for each in reversed(events) if each["type"] == "status"), None)
        if last is None or not (is_whole(last) and is_empty(last)):
            yield f"machine {machine} never saw the cluster end up healthy and empty: {last}"
    yield from (event["message"] for _, event in record.events("cluster_failure"))
