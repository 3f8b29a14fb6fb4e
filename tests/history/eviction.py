"""Checks the eviction rule, as far as samples of the status show it."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .liveness import troubled_times
from .record import Call, Event, Record
from .safety import OPENS, RELEASES, sightings


def filling_steps_stay_in_memory(record: Record) -> Iterator[str]:
    """Also one that has turned incomplete, or has lost its room."""
    for moment, buffer, _ in sightings(record):
        if buffer["state"] in ("waiting", "filling", "incomplete") and buffer["flash_bytes"]:
            yield f"{moment}: {buffer} was spilled while it was being filled"


def open_steps_stay_in_memory(record: Record) -> Iterator[str]:
    """A step may be evicted before it is opened, but must not shrink while one pin lasts.

    Only what a repair or a drain had moved for flash may go, and that adds as much to its bytes
    there.
    """
    seen: dict[tuple[int, str, int | None], list[tuple[float, Event]]] = defaultdict(list)
    for moment, buffer, _ in sightings(record):
        seen[moment.machine, buffer["stream"], buffer["step"]].append((moment.seconds, buffer))
    troubled = {machine: troubled_times(record, machine) for machine in record.machines}
    for call, end in _pins(record):
        start, machine = call.returned.seconds, call.process.machine
        samples = seen[machine, call.rank.stream, call.step]
        # A sample is logged after it is taken, so the first may be older than the pin.
        pinned = [each for at, each in samples if start < at < end and each["state"] == "reading"]
        sizes = [(each["memory_bytes"], each["flash_bytes"]) for each in pinned[1:]]
        falls = [sum(then) - sum(now) for then, now in pairwise(sizes) if now[0] < then[0]]
        lapses = [*troubled[machine], *call.process.pauses]
        if not falls or any(low < end and start < high for low, high in lapses):
            continue
        if any(falls) or not _nodes_changed(record.machines[machine], samples[0][0], end):
            yield f"{call}, and its bytes in memory and on flash then went {sizes}"


def _nodes_changed(log: list[Event], first_seen: float, until: float) -> bool:
    """Whether a node was away, restarted, joined or left in the life of a step, so far."""
    statuses = [(each["ns"] / 1e9, each["nodes"]) for each in log if each["type"] == "status"]
    unborn = max((at for at, _ in statuses if at < first_seen), default=first_seen)
    views = [nodes for at, nodes in statuses if unborn <= at <= until]
    processes = {
        tuple((node["id"], node["pid"], node["times_declared_dead"]) for node in nodes)
        for nodes in views
    }
    return len(processes) > 1 or any(node["state"] != "up" for nodes in views for node in nodes)


def _pins(record: Record) -> Iterator[tuple[Call, float]]:
    """Each open, and when its process began to let go."""
    held: dict[str, Call] = {}
    for call in record.calls:
        if call.op in OPENS and call.ok:
            held[call.process.name] = call
        elif call.op in {"unpin", *RELEASES} and call.process.name in held:
            yield held.pop(call.process.name), call.invoked.seconds
