"""Checks who is made to wait for room, and how much room a step takes."""

from collections.abc import Iterator
from math import inf
from statistics import median

from .liveness import (
    SLACK_SECONDS,
    Interval,
    gaps,
    is_healthy,
    longest_wait,
    span_of,
    stretches,
    terms,
    troubled_times,
)
from .record import Event, Process, Record
from .safety import parts_of

LARGE_PUT_BYTES = 1 << 20  # It fills a whole stripe.
FEWEST_LARGE_STEPS = 5
PADDING = 1.15  # for checksums, headers and each put's last, narrower stripe
FENCED_SECONDS = 2.0  # of silence, after which a fenced writer counts as dead


def takeover(record: Record, process: Process) -> list[Interval]:
    """When a restarted producer waits to learn whether the process that it fenced is alive.

    Only a leader can hear that silence. It adds up across terms, and nothing starts it again.
    """
    others = (other for other in record.processes.values() if other is not process)
    opens = [e for e in record.attaches_and_closes if e.process is process and e.op == "attach"]
    start, end = next((span_of(call) for call in opens if call.ok), (-inf, -inf))
    restarted = any(other.rank == process.rank and other.last_alive < start for other in others)
    if not restarted:
        return []
    due = end + FENCED_SECONDS
    for fell, rose in gaps((end, inf), terms(record, process.machine)):
        if fell < due:
            due += rose - fell
    return [(start, due)]


def late_ranks_find_their_room(record: Record) -> Iterator[str]:
    """Once a step has taken one put, its others wait for no rank and for no newer step."""
    troubled = {machine: troubled_times(record, machine) for machine in record.machines}
    for put in record.calls:
        start, end = span_of(put)
        if put.op != "put" or end - start <= SLACK_SECONDS:
            continue
        # A full ledger may hold the puts of steps that are cut finely, or written out of order.
        stream = record.streams[put.rank.stream]
        if stream.fine or stream.swapped:
            continue
        if any(record.done_before(other, put) for other in record.beside(put, "put")):
            excused = [*troubled[put.process.machine], *takeover(record, put.process)]
            if (held := longest_wait(put.process, (start, end), excused)) > SLACK_SECONDS:
                yield f"{put}, after {held:.1f} s, though the step had room"


def an_empty_cluster_takes_steps(record: Record) -> Iterator[str]:
    def waiting_for_nothing(status: Event) -> tuple[str, int] | None:
        buffers = status["buffers"]
        all_wait = buffers and all(buffer["state"] == "waiting" for buffer in buffers)
        return (buffers[0]["stream"], buffers[0]["step"]) if all_wait else None

    for machine in record.machines:
        for step, (start, end) in stretches(record, machine, waiting_for_nothing):
            if end - start > SLACK_SECONDS:
                yield f"{step} waited for {end - start:.1f} s in an empty cluster"


def steps_are_stored_once(record: Record) -> Iterator[str]:
    """By the median, since a stripe that goes around a silent node may be narrower."""
    if any(record.events("healed")):  # Under partitions most stripes may do so.
        return
    excess = storage_excess(record)
    if len(excess) >= FEWEST_LARGE_STEPS and median(excess) > PADDING:
        yield f"large steps take {median(excess):.2f} times the memory of their data and parity"


def storage_excess(record: Record) -> list[float]:
    """For each step of large puts that was seen in memory, its size over that of full stripes."""
    excess = {}
    for _, status in record.events("status"):
        for buffer in status["buffers"] if is_healthy(status) else []:
            key = buffer["stream"], buffer["step"]
            if key in excess or buffer["flash_bytes"] or buffer["state"] != "ready":
                continue
            puts = len(parts_of(record.on_step(*key, "put")))
            if puts and buffer["written_bytes"] >= puts * LARGE_PUT_BYTES:
                with_parity = 1 + status["parity_fragments"] / status["data_fragments"]
                excess[key] = buffer["memory_bytes"] / buffer["written_bytes"] / with_parity
    return list(excess.values())
