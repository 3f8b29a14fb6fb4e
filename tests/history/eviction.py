"""Checks the eviction rule, as far as samples of the status show it."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .liveness import troubled_times
from .order import Moment
from .record import Call, Event, Record
from .safety import OPENS, RELEASES, sightings

BEST_PACKING = 2  # At least half of each of the recorder's values is noise.


def filling_steps_stay_in_memory(record: Record) -> Iterator[str]:
    """Also one that has turned incomplete, or has lost its room."""
    for moment, buffer, _ in sightings(record):
        if buffer["state"] in ("waiting", "filling", "incomplete") and buffer["flash_bytes"]:
            yield f"{moment}: {buffer} was spilled while it was being filled"


def open_steps_stay_in_memory(record: Record) -> Iterator[str]:
    """A step may be evicted before it is opened, but must not shrink while one pin lasts.

    What a repair or a drain takes from flash only passes through memory, and is left out.
    """
    seen: dict[tuple[int, str, int | None], list[tuple[float, int]]] = defaultdict(list)
    for moment, buffer, _ in sightings(record):
        if buffer["state"] == "reading":
            key = moment.machine, buffer["stream"], buffer["step"]
            seen[key].append((moment.seconds, buffer["memory_bytes"] - buffer["moving_bytes"]))
    troubled = {machine: troubled_times(record, machine) for machine in record.machines}
    for call, end in _pins(record):
        start, machine = call.returned.seconds, call.process.machine
        samples = seen[machine, call.rank.stream, call.step]
        # A sample is logged after it is taken, so the first may be older than the pin.
        sizes = [size for at, size in samples if start < at < end][1:]
        lapses = [*troubled[machine], *call.process.absences]
        shrank = any(later < earlier for earlier, later in pairwise(sizes))
        if shrank and not any(low < end and start < high for low, high in lapses):
            yield f"{call}, and its bytes in memory then went {sizes}"


def _pins(record: Record) -> Iterator[tuple[Call, float]]:
    """Each open, and when its process began to let go."""
    held: dict[str, Call] = {}
    for call in record.calls:
        if call.op in OPENS and call.ok:
            held[call.process.name] = call
        elif call.op in {"unpin", *RELEASES} and call.process.name in held:
            yield held.pop(call.process.name), call.invoked.seconds


def durable_steps_are_on_flash(record: Record) -> Iterator[str]:
    """`restarts` checks that they outlast reboots."""
    for answered, buffer, size in _with_sizes(record):
        least = max(size, buffer["written_bytes"] / BEST_PACKING)
        if buffer["durable"] and not (_is_complete(buffer) and buffer["flash_bytes"] >= least):
            yield f"{answered}: {buffer} is called durable, and has taken {size} bytes of memory"


def _is_complete(buffer: Event) -> bool:
    return buffer["state"] in {"ready", "reading"}


def _with_sizes(record: Record) -> Iterator[tuple[Moment, Event, int]]:
    """Each sighting, with the most that this very step has been seen to have in memory.

    Only that shows how well it packed. One that is put again may pack better, so a size is carried
    only from one sample to the next. If the step is not durable, a restart may have lost it too.
    """
    sizes: dict[tuple[object, ...], int] = {}
    durable_sizes = sizes
    processes = None
    for answered, status in record.events("status"):
        running = [node["pid"] for node in status["nodes"]]
        earlier = sizes if running == processes and status["quorum"] else durable_sizes
        sizes, durable_sizes, processes = {}, {}, running
        for buffer in status["buffers"]:
            step = buffer["stream"], buffer["step"], buffer["attempt"]
            key = answered.machine, status["founding"], step
            size = max(earlier.get(key, 0), buffer["memory_bytes"] - buffer["moving_bytes"])
            if _is_complete(buffer):
                sizes[key] = size
            if buffer["durable"]:
                durable_sizes[key] = size
            yield answered, buffer, size
