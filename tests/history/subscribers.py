"""Checks what the subscribers of a `followed` stream are given, and told that they skipped."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .record import NO_ANSWER, RETRYABLE, Call, Event, Rank, Record

FINAL_ANSWERS = {
    "next": {"incomplete", "producer_lost", "end_of_stream"},
    "open": {"already_freed"},  # By a rank that released it before its process died.
}


@dataclass
class Written:
    """One step of the model."""

    arrays: set[str] = field(default_factory=set)
    cells: dict[str, str] = field(default_factory=dict)

    def explains(self, get: Call) -> bool:
        cells: dict[str, str] = get.details["cells"]
        return cells == dict.fromkeys(cells, "fill") | self.cells


def steps_written(calls: list[Call]) -> dict[str, dict[int, Written]]:
    steps: dict[str, dict[int, Written]] = defaultdict(dict)
    for call in calls:
        if call.op in {"declare", "put"}:
            written = steps[call.rank.stream].setdefault(call.details["step"], Written())
            written.arrays.update(call.details.get("arrays", ()))
            written.cells |= call.details.get("cells", {})
    return steps


@dataclass
class Membership:
    """One group, from a subscription until it asks to leave."""

    terms: Event
    accounted_to: int
    opened: dict[int, list[int]] = field(default_factory=dict)  # with the skips told of
    skipped: set[int] = field(default_factory=set)
    # Rank 0 opens first and releases last. The others each open and release in between.
    at_work_on: int | None = None
    is_another_ranks_turn: bool = False
    may_be_alone: bool = False
    # Several ranks skip a begun step only if all have had it, and none has released it.
    ranks: int = 1
    opens_tried: int = 0
    is_partly_released: bool = False
    deserted: set[int] = field(default_factory=set)  # Open when it died, or subscribed again.

    def note_progress(self, call: Call) -> None:
        if call.op == "subscribe":
            asks_for_one = call.details["ranks"] == 1
            all_had_it = self.opens_tried + 1 >= self.ranks and not self.is_partly_released
            if self.at_work_on is not None and (self.may_be_alone or asks_for_one or all_had_it):
                self.deserted.add(self.at_work_on)
                self.at_work_on = None
            self.may_be_alone = asks_for_one or (self.may_be_alone and not call.ok)
            self.ranks = call.details["ranks"]
        elif call.op == "next" and call.ok:
            self.at_work_on, self.is_another_ranks_turn = call.step, False
            self.opens_tried, self.is_partly_released = 0, False
            self.deserted -= {call.step}
        elif call.op == "open":
            self.opens_tried += 1
            self.is_another_ranks_turn |= call.ok
        elif call.op == "release" and call.ok:
            if not self.is_another_ranks_turn:
                self.at_work_on = None
            self.is_another_ranks_turn, self.is_partly_released = False, True


class Group:
    def __init__(self, steps: dict[int, Written]) -> None:
        self._steps = steps
        self._now: Membership | None = None
        # An unsubscribe with no answer may have had no effect, so these outlast a membership.
        self._done: set[int] = set()

    def follow(self, call: Call) -> Iterator[str]:
        if self._now:
            self._now.note_progress(call)
        if call.op == "unsubscribe":
            self._now = None
            if call.ok:
                self._done.clear()
        elif call.op == "release":
            self._done.add(call.details["step"])
        elif call.op == "subscribe" and call.ok and not self._now:
            self._now = Membership(call.details, call.details["first"])
            self._now.note_progress(call)
        elif is_refused_monitor(call) and self._now:
            yield f"{call}, though it is no new group"
        elif call.op == "get" and call.ok:
            if not self._steps[call.details["step"]].explains(call):
                yield f"{call}, with bytes that were not put"
        elif call.op in {"next", "open", "skipped"} and call.ok and self._now:
            yield from (f"{call}, {wrong}" for wrong in self._judge(self._now, call))

    def _judge(self, now: Membership, call: Call) -> Iterator[str]:
        step, skipped = call.step, call.details["skipped"]
        for each in skipped:
            is_kept = each in now.opened and each not in now.deserted
            if not now.terms["may_skip"] or not self._wants(now, each) or is_kept:
                yield f"naming step {each}, which was not one to be skipped"
        now.skipped.update(skipped)
        self._done.update(skipped)
        if step is not None:
            if not self._wants(now, step) or step in now.skipped:
                yield "which was skipped, or not asked for"
            if step < max(now.opened, default=step):
                yield "after a later step"
            if now.opened.setdefault(step, skipped) != skipped:
                yield f"with other skips than {now.opened[step]}"
        end = len(self._steps) if step is None else step
        for each in range(now.accounted_to, end):
            if self._wants(now, each) and each not in self._done:
                yield f"passing over step {each} in silence"
        now.accounted_to = max(now.accounted_to, end)

    def _wants(self, now: Membership, step: int) -> bool:
        if step not in self._steps or step % now.terms["every"]:
            return False
        return not now.terms["arrays"] or not self._steps[step].arrays.isdisjoint(
            now.terms["arrays"]
        )


def is_refused_monitor(call: Call) -> bool:
    refused = (call.op, call.code) == ("subscribe", "conflict")
    return refused and call.details["may_skip"] and not call.details["from_oldest"]


def takes_every_step(call: Call) -> bool:
    terms = call.details
    return (
        call.op == "subscribe"
        and terms["every"] == 1
        and not (terms["arrays"] or terms["may_skip"])
    )


def is_monitor_behind_backlog(record: Record, call: Call) -> bool:
    """No step waits before the first is declared, nor from when a group joins that takes them all
    until any group leaves."""
    if not is_refused_monitor(call):
        return False
    before = record.order.before
    calls = [
        each
        for each in record.every_call
        if each.rank.stream == call.rank.stream and not before(call.returned, each.invoked)
    ]
    leavings = [each for each in calls if each.op == "unsubscribe"]
    joined: dict[Rank, Call] = {}
    for each in calls:
        if each.op == "unsubscribe" and each.ok:
            joined.pop(each.rank, None)
        elif takes_every_step(each):
            joining = joined.setdefault(each.rank, each)
            if record.done_before(each, call) and all(
                any(
                    each_left.rank == leaving.rank and record.done_before(each_left, joining)
                    for each_left in leavings[place:]
                )
                for place, leaving in enumerate(leavings)
            ):
                return False
    return any(each.op == "declare" for each in calls)


def subscribers_miss_nothing_in_silence(record: Record) -> Iterator[str]:
    calls = [call for call in record.every_call if record.streams[call.rank.stream].subscribers]
    steps = steps_written(calls)
    for call in calls:
        allowed = {"ok", NO_ANSWER, *RETRYABLE, *FINAL_ANSWERS.get(call.op, ())}
        if call.code not in allowed and not is_monitor_behind_backlog(record, call):
            yield str(call)
    groups: dict[Rank, Group] = {}
    for call in calls:
        yield from groups.setdefault(call.rank, Group(steps[call.rank.stream])).follow(call)


def steps_skipped(record: Record) -> int:
    return len({(c.rank, step) for c in record.every_call for step in c.details.get("skipped", ())})
