"""The checker accepts an honest record, and rejects it once it is doctored in any of these ways."""

import unittest
from dataclasses import asdict, replace
from typing import Any

from .check import violations
from .record import Event, Record, Stream

STREAM = Stream("s", participants=2, groups={"g": 2}, array_bytes=8)
# Producers run on machine 0, consumers on machine 1, and the clocks are far apart.
PRODUCERS = ("p0", "p1")
CONSUMERS = ("c0", "c1")
CLOCK_OFFSETS = (5000, 0)
LAST_SECOND = 60


def ns(machine: int, seconds: float) -> int:
    return round((seconds + CLOCK_OFFSETS[machine]) * 1e9)


class History:
    """A record under construction. Times are true seconds, which the checker never sees."""

    def __init__(self) -> None:
        self.stream = STREAM
        self.cover: Event = {"losses_covered": 1, "parity_fragments": 1, "failure_domain": "node"}
        self.calls: dict[str, Event] = {}
        self.exit_codes = dict.fromkeys(PRODUCERS + CONSUMERS, 0)
        self.node = {"id": 0, "up": True, "state": "up", "leader": True}
        self.node |= {"memory_used": 0, "flash_used": 0}
        self.buffers: dict[int, list[Event]] = {}
        self.unprotected: set[int] = set()
        self.beacons = True
        self.notes: list[Event] = []

    def call(self, name: str, who: str, op: str, at: float, code: str = "ok", **more: Any) -> None:
        self.calls[name] = {"who": who, "op": op, "at": at, "took": 0.1, "code": code}
        self.calls[name] |= {"timeout_ms": 100, "as_declared": True, **more}

    def put(self, name: str, who: str, at: float, step: int, value: str, code: str = "ok") -> None:
        cells = {f"cell of {who}": value}
        self.call(name, who, "put", at, code, step=step, part=0, seal=True, bytes=4, cells=cells)

    def show_buffer(self, second: int, **fields: Any) -> None:
        buffer = {"stream": "s", "step": 0, "state": "ready", "written_bytes": 8, "flash_bytes": 0}
        self.buffers[second] = [buffer | {"memory_bytes": 16} | fields]

    def record(self) -> Record:
        machines = {machine: self._machine_log(machine) for machine in (0, 1)}
        logs: dict[str, list[Event]] = {name: [] for name in self.exit_codes}
        for call in sorted(self.calls.values(), key=lambda call: float(call["at"])):
            machine = int(call["who"] in CONSUMERS)
            logs[call["who"]].append(call | {"ns": ns(machine, call["at"])})
            if call["code"] != "no_answer":
                answer = {"code": call["code"], "ns": ns(machine, call["at"] + call["took"])}
                logs[call["who"]].append(answer)
        return Record(machines, logs)

    def _machine_log(self, machine: int) -> list[Event]:
        log: list[Event] = []
        for rank, name in enumerate((PRODUCERS, CONSUMERS)[machine]):
            log.append({"type": "started", "process": name, "stream": asdict(self.stream)})
            log[-1] |= {"group": "g" * machine, "rank": rank}
            log.append({"type": "ended", "process": name, "exit_code": self.exit_codes[name]})
            log[-1] |= {"ns": ns(machine, LAST_SECOND)}
        for second in range(LAST_SECOND + 1):
            log.append({"type": "status", "ns": ns(machine, second + 0.5), "quorum": True})
            log[-1] |= {"protected": second not in self.unprotected, "nodes": [self.node]}
            log[-1] |= {"buffers": self.buffers.get(second, []), **self.cover}
        for tick in range(LAST_SECOND * 20 if self.beacons else 0):
            log.append({"type": "beacon", "ns": ns(machine, tick / 20 + 0.01)})
            log[-1] |= {"sender": 1 - machine, "sent_ns": ns(1 - machine, tick / 20)}
        return log + self.notes * machine


def honest_history() -> History:
    """Step 0 is put, retried and read. Step 1 lacks p1, and is given up."""
    history = History()
    history.put("first", "p0", 1, 0, "aa")
    history.put("identical", "p0", 2, 0, "aa")
    history.put("different", "p0", 3, 0, "xx", "conflict")
    history.put("last seal", "p1", 4, 0, "bb")
    history.put("lonely", "p0", 10, 1, "cc")
    history.put("too late", "p1", 30, 1, "dd", "aborted")
    cells = {"cell of p0": "aa", "cell of p1": "bb", "land": "fill"}
    for who in CONSUMERS:
        history.call(f"{who} next", who, "next", 5, step=0)
        history.call(f"{who} get", who, "get", 6, step=0, cells=dict(cells))
        history.call(f"{who} release", who, "release", 8, step=0)
        history.call(f"{who} told", who, "next", 10.5, "incomplete", step=1, took=1)
        history.call(f"{who} end", who, "next", 50, "end_of_stream")
    history.call("holes", "c0", "holes", 7, step=0, cells={"cell of p0": "none", "land": "all"})
    history.call("give up", "c0", "give_up", 25, step=1)
    for who in PRODUCERS:
        history.call(f"{who} close", who, "close", 40)
    history.show_buffer(5)
    return history


class CheckTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = honest_history()
        self.calls = self.history.calls

    def assert_violates(self, *checks: str) -> None:
        found = violations(self.history.record())
        assert set(found) == set(checks), found

    def test_honest_record(self) -> None:
        self.assert_violates()

    def test_record_without_reads(self) -> None:
        del self.calls["c0 get"], self.calls["c1 get"]
        self.assert_violates("something_was_read")

    def test_open_before_the_last_seal(self) -> None:
        self.calls["c0 next"]["at"] = 3.5
        self.assert_violates("opens_follow_all_seals")

    def test_order_across_machines_needs_beacons(self) -> None:
        self.calls["c0 next"]["at"] = 3.5
        self.history.beacons = False
        self.assert_violates()

    def test_open_with_an_unsealed_participant(self) -> None:
        self.calls["last seal"]["seal"] = False
        self.assert_violates("opens_follow_all_seals")

    def test_other_declaration(self) -> None:
        self.calls["c0 next"]["as_declared"] = False
        self.assert_violates("opens_follow_all_seals")

    def test_wrong_bytes(self) -> None:
        for cell, value in (("cell of p0", "xx"), ("cell of p1", "fill"), ("land", "bb")):
            with self.subTest(cell):
                self.setUp()
                self.calls["c1 get"]["cells"][cell] = value
                self.assert_violates("gets_return_what_was_put")

    def test_wrong_holes(self) -> None:
        self.calls["holes"]["cells"]["cell of p0"] = "some"
        self.assert_violates("gets_return_what_was_put")

    def test_either_unanswered_version_may_win_but_only_one(self) -> None:
        for name in ("first", "identical", "different"):
            self.calls[name]["code"] = "unavailable"
        self.calls["c0 get"]["cells"]["cell of p0"] = "xx"
        self.assert_violates("gets_return_what_was_put")
        self.calls["c1 get"]["cells"]["cell of p0"] = "xx"
        self.assert_violates()

    def test_mixed_versions(self) -> None:
        for name in ("first", "identical", "different"):
            self.calls[name]["code"] = "unavailable"
            self.calls[name]["cells"]["more"] = self.calls[name]["cells"]["cell of p0"]
        self.calls["c0 get"]["cells"]["more"] = "xx"
        self.assert_violates("gets_return_what_was_put")

    def test_put_that_is_read_before_its_repeat_is_acknowledged(self) -> None:
        self.calls["last seal"]["code"] = "unavailable"
        self.history.put("repeat", "p1", 7, 0, "bb")
        self.assert_violates()

    def test_data_lost(self) -> None:
        self.calls["c0 get"]["code"] = "data_lost"
        self.assert_violates("answers_are_allowed")

    def test_put_refused_for_good(self) -> None:
        self.calls["identical"]["code"] = "too_large"
        self.assert_violates("answers_are_allowed")

    def test_retryable_error_that_was_not_retried(self) -> None:
        self.calls["identical"] |= {"code": "backpressure", "timeout_ms": 8000}
        self.assert_violates("retryable_errors_come_at_the_timeout")

    def test_acknowledged_seal_forgotten(self) -> None:
        self.history.call("forgot", "c0", "next", 4.5, "incomplete", step=0)
        self.assert_violates("errors_have_a_cause")

    def test_acknowledged_step_skipped(self) -> None:
        del self.calls["c1 next"], self.calls["c1 get"], self.calls["c1 release"]
        self.assert_violates("each_step_is_delivered_once")

    def test_released_step_delivered_again(self) -> None:
        self.history.call("again", "c0", "next", 9, step=0)
        self.assert_violates("each_step_is_delivered_once")

    def test_identical_retry_refused(self) -> None:
        self.calls["identical"]["code"] = "conflict"
        self.assert_violates("retries_agree")

    def test_different_retry_accepted(self) -> None:
        self.calls["different"]["code"] = "ok"
        self.assert_violates("retries_agree")

    def test_conflict_with_nothing(self) -> None:
        self.calls["too late"]["code"] = "conflict"
        self.assert_violates("retries_agree")

    def test_retry_counted_twice(self) -> None:
        self.history.show_buffer(5, written_bytes=12)
        self.assert_violates("retries_are_counted_once")

    def test_freed_before_the_last_release(self) -> None:
        self.history.put("repeat", "p0", 8.5, 0, "aa", "already_freed")
        self.assert_violates()
        self.calls["c1 release"]["at"] = 9
        self.assert_violates("freed_only_after_all_release")

    def test_spilled_while_filling(self) -> None:
        self.history.show_buffer(1, state="filling", flash_bytes=4)
        self.assert_violates()
        for who in PRODUCERS:
            self.history.call(f"{who} attach", who, "attach", 0.8)
        self.assert_violates("filling_steps_stay_in_memory")

    def test_evicted_while_open(self) -> None:
        self.calls["c0 release"]["at"] = 9.8
        for second, size in enumerate((16, 16, 8), 5):
            self.history.show_buffer(second, state="reading", memory_bytes=size)
        self.assert_violates("open_steps_stay_in_memory")
        self.history.unprotected = {6}
        self.assert_violates()

    def test_get_that_writes_astray(self) -> None:
        self.calls["c0 get"]["strayed"] = True
        self.assert_violates("gets_keep_to_their_memory")

    def test_cover_that_is_overstated(self) -> None:
        self.history.cover |= {"losses_covered": 2, "parity_fragments": 2}
        self.assert_violates("cover_is_as_promised")

    def test_open_by_number_of_a_step_that_is_gone(self) -> None:
        self.history.call("again", "c0", "open", 9, "already_freed", step=0)
        self.assert_violates()
        self.calls["again"]["at"] = 7.5
        self.assert_violates("freed_only_after_all_release")
        self.calls["again"] |= {"at": 45, "code": "end_of_stream"}
        self.assert_violates("errors_have_a_cause")

    def test_later_step_may_come_first_only_if_it_was_written_first(self) -> None:
        self.history.stream = replace(STREAM, swapped=True)
        self.calls["lonely"]["at"] = 0.1
        self.calls["c1 told"] |= {"at": 0.5, "took": 0.1}
        self.assert_violates()
        self.calls["c1 told"]["at"] = 2
        self.assert_violates("each_step_is_delivered_once")

    def test_give_up_that_a_rank_never_hears_of(self) -> None:
        del self.calls["c1 told"]
        self.assert_violates("whole_group_hears_of_a_give_up")

    def test_end_of_an_open_stream(self) -> None:
        del self.calls["p1 close"]
        self.assert_violates("errors_have_a_cause")

    def test_late_word_of_a_missing_producer(self) -> None:
        self.calls["c0 told"] |= {"took": 6, "timeout_ms": 8000}
        self.assert_violates("readers_hear_of_missing_producers")
        self.history.unprotected = {13}
        self.assert_violates()

    def test_no_word_of_a_missing_producer(self) -> None:
        self.history.call("silence", "c0", "next", 12, "not_yet", took=8, timeout_ms=8000)
        self.assert_violates("readers_hear_of_missing_producers")

    def test_call_that_outlasts_its_timeout(self) -> None:
        self.calls["c0 end"] |= {"timeout_ms": 10, "took": 5}
        self.assert_violates("calls_keep_their_timeouts")
        pause = {"type": "resumed", "process": "c0", "paused_ns": ns(1, 50), "ns": ns(1, 54)}
        self.history.notes.append(pause)
        self.assert_violates()

    def test_call_that_never_returns(self) -> None:
        self.calls["c0 end"] |= {"timeout_ms": 10, "code": "no_answer"}
        self.history.exit_codes["c0"] = -9
        self.assert_violates("calls_keep_their_timeouts", "everything_finishes")

    def test_crashed_client(self) -> None:
        self.history.exit_codes["p0"] = -11
        self.assert_violates("everything_finishes")

    def test_leaked_memory(self) -> None:
        self.history.node["memory_used"] = 256
        self.assert_violates("everything_finishes")

    def test_protection_never_returns(self) -> None:
        self.history.unprotected = {LAST_SECOND}
        self.assert_violates("everything_finishes")
