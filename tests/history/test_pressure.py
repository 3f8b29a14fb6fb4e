"""The checks of room reject each of these changes to an honest record."""

from dataclasses import replace

from .example import DoctoredHistory
from .pressure import (
    FEWEST_LARGE_STEPS,
    LARGE_PUT_BYTES,
    late_ranks_find_their_room,
    steps_are_stored_once,
)


class PressureTest(DoctoredHistory):
    def hold_the_late_rank(self) -> None:
        self.calls["last seal"] |= {"at": 1.2, "took": 3.6, "timeout_ms": 8000}

    def test_late_rank_is_held(self) -> None:
        self.hold_the_late_rank()
        self.assert_violates("late_ranks_find_their_room")

    def test_only_a_restarted_rank_may_wait_for_a_fenced_one_and_not_for_long(self) -> None:
        self.hold_the_late_rank()
        self.history.call("open", "p1", "attach", 1)
        for restarted, took, held in ((False, 3.6, True), (True, 3.6, False), (True, 5.5, True)):
            with self.subTest(restarted=restarted, took=took):
                self.calls["last seal"]["took"] = took
                record = self.history.record()
                if restarted:
                    record.processes["earlier"] = replace(record.processes["p1"], last_alive=0)
                assert bool(list(late_ranks_find_their_room(record))) == held

    def test_only_time_without_a_leader_prolongs_that_wait(self) -> None:
        self.hold_the_late_rank()
        self.history.call("open", "p1", "attach", 1)
        self.history.unprotected = {2}
        for leaderless, took, held in ((True, 6.7, False), (True, 7.1, True), (False, 6.7, True)):
            with self.subTest(leaderless=leaderless, took=took):
                self.history.without_quorum = {2} if leaderless else set()
                self.calls["last seal"] |= {"took": took, "timeout_ms": 20000}
                record = self.history.record()
                record.processes["earlier"] = replace(record.processes["p1"], last_alive=0)
                assert bool(list(late_ranks_find_their_room(record))) == held

    def test_trouble_may_hold_a_late_rank(self) -> None:
        self.hold_the_late_rank()
        self.history.unprotected = {2}
        self.assert_violates()

    def test_full_ledger_may_hold_a_fine_step(self) -> None:
        self.hold_the_late_rank()
        self.history.stream = replace(self.history.stream, fine=True)
        self.assert_violates()

    def test_first_put_may_wait_for_room(self) -> None:
        self.calls["lonely"] |= {"at": 5, "took": 5.1, "timeout_ms": 8000}
        self.assert_violates()

    def test_step_waits_in_an_empty_cluster(self) -> None:
        for second in range(20, 25):
            self.history.show_buffer(second, step=1, state="waiting", written_bytes=0)
        self.assert_violates("an_empty_cluster_takes_steps")
        self.history.buffers[22].append(self.history.buffers[5][0])
        self.assert_violates()

    def test_mirrored_steps(self) -> None:
        for copies, expected in ((1.13, 0), (2, 1)):
            for step in range(10, 10 + FEWEST_LARGE_STEPS):
                self.history.put(f"large {step}", "p0", 20 + step, step, "aa")
                sizes = {"written_bytes": LARGE_PUT_BYTES, "memory_bytes": copies * LARGE_PUT_BYTES}
                self.history.show_buffer(21 + step, step=step, **sizes)
            assert len(list(steps_are_stored_once(self.history.record()))) == expected
