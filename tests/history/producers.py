"""Checks what readers hear of silent producers: the truth, in time, and not before it is true."""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from .liveness import (
    SLACK_SECONDS,
    Interval,
    gaps,
    leaders_of,
    longest_wait,
    span_of,
    troubled_times,
    waits,
)
from .order import Moment
from .record import Call, Rank, Record, Stream
from .safety import given_up, parts_of, unsealed

SHORTEST_LEASE_SECONDS = 2.0
RENEWAL_SECONDS = 1.0  # A live writer's last word may be this old.
TICK_SECONDS = 0.3  # The leader's clock is no finer.

NAMED_RANKS = re.compile(r"(?:ranks? |, )(\d+)(?= \(on |,| did not seal| went silent)")


def lease_seconds(stream: Stream) -> float:
    return max(stream.fill_timeout_ms / 1000, SHORTEST_LEASE_SECONDS)


def named_ranks(call: Call) -> set[int]:
    return {int(rank) for rank in NAMED_RANKS.findall(call.details["message"])}


def outages(record: Record, machine: int) -> Iterator[Interval]:
    """From each sample with a quorum to the next, if there was none between them.

    One poll with no answer may only have been slow, unless a fault or an election came with it.
    """
    faults = [moment.seconds for moment, _ in record.events("fault") if moment.machine == machine]
    samples = [each for each in record.machines[machine] if each["type"] in {"status", "no_status"}]
    served = [(place, each["ns"] / 1e9) for place, each in enumerate(samples) if each.get("quorum")]
    for (place, start), (following, end) in pairwise(served):
        between = [each["type"] for each in samples[place + 1 : following]]
        struck = any(start - SLACK_SECONDS <= fault <= end for fault in faults)
        elected = leaders_of(samples[place]) != leaders_of(samples[following])
        if between and (between != ["no_status"] or struck or elected):
            yield start, end


class Producer:
    """When one rank was there, through all its processes. Times are its own machine's."""

    def __init__(self, record: Record, calls: list[Call]) -> None:
        self._order = record.order
        self._machine = calls[0].process.machine
        self._lease = lease_seconds(record.streams[calls[0].rank.stream])
        # Certainly without a process, after it had attached and before it began to close.
        self._deaths: list[Interval] = []
        held: list[Interval] = []
        attached = closing = False
        for call, following in zip(calls, [*calls[1:], None], strict=True):
            until = following.invoked.seconds if following else inf
            attached |= call.ok
            closing |= call.op == "close"
            if call.ok:
                end = inf if call.op == "close" else min(until, call.process.last_alive)
                held.append((call.returned.seconds, end))
            if attached and not closing and call.process.ended < until:
                self._deaths.append((call.process.ended, until))
        processes = {call.process.name: call.process for call in calls}.values()
        silent = [*gaps((-inf, inf), held), *(span for each in processes for span in each.absences)]
        # A lease begins with an attach. Otherwise it takes a while to be sure of a renewal.
        attaches = {start for start, _ in held}
        heard = [
            (start, end)
            for start, end in gaps((-inf, inf), silent)
            if start in attaches or end - start > RENEWAL_SECONDS
        ]
        self._silences = gaps((calls[0].invoked.seconds, inf), heard)
        self._outages = list(outages(record, self._machine))

    def may_be_lost(self, call: Call) -> bool:
        """Whether its lease can have been lapsed at some time during `call`."""
        invoked = self._order.earliest(call.invoked, self._machine)
        returned = self._order.latest(call.returned, self._machine)
        return any(
            start + self._lease - RENEWAL_SECONDS <= min(end, returned)
            and invoked <= self._heard_again_by(end)
            for start, end in self._silences
        )

    def _heard_again_by(self, woken: float) -> float:
        """A lease that has lapsed can be renewed only while the cluster has a quorum."""
        for start, end in self._outages:
            if start <= woken + SLACK_SECONDS:
                woken = max(woken, end)
        return woken + SLACK_SECONDS

    def deaths(self, machine: int) -> Iterator[Interval]:
        """On that machine's clock."""
        for start, end in self._deaths:
            yield (
                self._order.latest(Moment(self._machine, start), machine),
                self._order.earliest(Moment(self._machine, end), machine),
            )


def producers_of(record: Record) -> dict[str, dict[int, Producer]]:
    """By stream and rank. A rank that never tried to attach is left out."""
    calls: dict[Rank, list[Call]] = defaultdict(list)
    for call in record.attaches_and_closes:
        calls[call.rank].append(call)
    producers: dict[str, dict[int, Producer]] = defaultdict(dict)
    for rank, own in calls.items():
        producers[rank.stream][rank.number] = Producer(record, own)
    return producers


def only_silent_producers_are_lost(record: Record) -> Iterator[str]:
    producers = producers_of(record)
    for call in record.calls:
        if call.code == "producer_lost":
            named, known = named_ranks(call), producers[call.rank.stream]
            if not named:
                yield f"{call}, naming no rank"
            for rank in named:
                if rank not in known or not known[rank].may_be_lost(call):
                    yield f"{call}, though rank {rank} had not been silent for a lease"


def readers_hear_of_lost_producers(record: Record) -> Iterator[str]:
    """Only of waits for a step that nobody has begun. Others have a check in `liveness`."""
    producers = producers_of(record)
    troubled = {machine: troubled_times(record, machine) for machine in record.machines}
    for call, step in waits(record):
        start, end = span_of(call)
        if end - start <= SLACK_SECONDS:
            continue
        stream, machine = record.streams[call.rank.stream], call.process.machine
        end = min(end, _begun(record, stream, step, machine))
        for rank, producer in producers[stream.name].items():
            for death in producer.deaths(machine):
                # A new leader starts the lease afresh.
                for calm, until in gaps(death, troubled[machine]):
                    overdue = max(start, calm + lease_seconds(stream)), min(end, until)
                    if (late := longest_wait(call.process, overdue)) > SLACK_SECONDS:
                        yield f"{call}, {late:.1f} s after dead rank {rank}'s lease had run out"


def _begun(record: Record, stream: Stream, step: int, machine: int) -> float:
    """The earliest that a reader of `step` can have had a step to wait for."""
    steps = {step, step ^ 1} if stream.swapped else {step}
    puts = [put for each in steps for put in record.on_step(stream.name, each, "put")]
    return min((record.order.earliest(put.invoked, machine) for put in puts), default=inf)


def _overdue_steps(record: Record) -> Iterator[Call]:
    """Each `incomplete` that a give-up does not explain."""
    for call in record.calls:
        if call.code == "incomplete" and not given_up(record, call, call.step):
            yield call


def incomplete_names_the_missing(record: Record) -> Iterator[str]:
    for call in _overdue_steps(record):
        stream, puts = call.rank.stream, record.beside(call, "put")
        least = unsealed(record, stream, [put for put in puts if record.may_explain(put, call)])
        most = unsealed(record, stream, [put for put in puts if record.done_before(put, call)])
        if not set(least) <= named_ranks(call) <= set(most):
            yield f"{call}, when at least ranks {least} were missing, and at most {most}"


def _was_reopened(record: Record, close: Call, first_put: Call) -> bool:
    """Whether all ranks had closed, that one by `close`, and one then opened before the put."""
    stream = record.streams[close.rank.stream]
    calls = [call for call in record.attaches_and_closes if call.rank.stream == stream.name]
    for reopening in calls:
        if reopening.op != "attach" or not record.done_before(reopening, first_put):
            continue
        earlier = (c for c in calls if not record.order.before(reopening.returned, c.invoked))
        last = {c.rank: c for c in earlier if c is not reopening}.values()
        closed = [c for c in last if c.op == "close" and record.done_before(c, reopening)]
        if len(closed) == stream.participants and record.order.before(
            close.invoked, reopening.invoked
        ):
            return True
    return False


def _may_have_closed(record: Record, call: Call, number: int, first_put: Call) -> bool:
    own = [e for e in record.attaches_and_closes if e.rank == (call.rank.stream, "", number)]
    opens = [each for each in own if each.op == "attach" and record.done_before(each, call)]
    return any(
        close.op == "close"
        and record.may_explain(close, call)
        and not any(record.done_before(close, later) for later in opens)
        and not _was_reopened(record, close, first_put)
        for close in own
    )


def _overdue_from(record: Record, call: Call) -> float:
    """The earliest that a clock of the call's step can have run out, with no rank lost."""
    stream = record.streams[call.rank.stream]
    timeout = stream.fill_timeout_ms / 1000
    parts = parts_of(record.beside(call, "put"))
    if not parts:
        return inf

    def start(put: Call) -> float:
        return record.order.earliest(put.invoked, call.process.machine)

    def last_received(some: list[list[Call]], default: float) -> float:
        received = (
            start(part[0])
            for part in some
            # A put with neither bytes nor a seal brings the step nothing.
            if (part[0].details["bytes"] > 0 or part[0].details["seal"])
            and any(record.done_before(put, call) for put in part)
        )
        return max(received, default=default)

    first = min((part[0] for part in parts), key=start)
    ends = [last_received(parts, start(first)) + timeout]
    # Others' puts give no more time to a rank that has begun the step, or has closed.
    for number in named_ranks(call):
        own = [part for part in parts if part[0].rank.number == number]
        if begun := [start(put) for part in own for put in part if record.may_explain(put, call)]:
            ends.append(last_received(own, min(begun)) + lease_seconds(stream))
        if _may_have_closed(record, call, number, first):
            ends.append(last_received(own, start(first)) + timeout)
    return min(ends)


def incomplete_waits_for_the_timeout(record: Record) -> Iterator[str]:
    producers = producers_of(record)
    for call in _overdue_steps(record):
        early = _overdue_from(record, call) - call.returned.seconds
        lost = any(each.may_be_lost(call) for each in producers[call.rank.stream].values())
        if early > TICK_SECONDS and not lost:
            yield f"{call}, {early:.2f} s too soon after a put, and with no producer silent"


def delays_of_the_news(record: Record) -> Iterator[float]:
    """Seconds past the lease's end, for each wait that a death in a healthy cluster ended."""
    producers = producers_of(record)
    troubled = {machine: troubled_times(record, machine) for machine in record.machines}
    for call in record.calls:
        if call.code != "producer_lost":
            continue
        stream, machine = record.streams[call.rank.stream], call.process.machine
        for rank in named_ranks(call) & producers[stream.name].keys():
            for start, end in producers[stream.name][rank].deaths(machine):
                wait = start, call.returned.seconds
                waited = call.invoked.seconds < start + RENEWAL_SECONDS < wait[1] < end
                if waited and gaps(wait, [*troubled[machine], *call.process.absences]) == [wait]:
                    yield wait[1] - start - lease_seconds(stream)
