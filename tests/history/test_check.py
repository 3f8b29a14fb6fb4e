"""The checker accepts an honest record, and rejects it once it is doctored in any of these ways."""

from dataclasses import replace

from .example import LAST_SECOND, STREAM, DoctoredHistory, ns


class CheckTest(DoctoredHistory):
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
        self.assert_violates(
            "errors_have_a_cause",
            "incomplete_names_the_missing",
            "incomplete_waits_for_the_timeout",
        )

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

    def test_put_past_the_queue_limit(self) -> None:
        self.history.stream = replace(STREAM, queue_limit=1)
        self.assert_violates()
        self.calls["lonely"]["at"] = 7
        self.assert_violates("queue_limits_hold")

    def test_spilled_while_filling(self) -> None:
        self.history.show_buffer(1, state="filling", flash_bytes=4)
        self.assert_violates("filling_steps_stay_in_memory")

    def test_evicted_while_open(self) -> None:
        self.calls["c0 release"]["at"] = 9.8
        for second, size in enumerate((16, 16, 8), 5):
            self.history.show_buffer(second, state="reading", memory_bytes=size)
        self.assert_violates("open_steps_stay_in_memory")
        self.history.unprotected = {6}
        self.assert_violates()

    def test_spilled_and_evicted_while_open(self) -> None:
        self.calls["c0 release"]["at"] = 9.8
        for second in range(3, 8):
            self.history.show_buffer(second, state="reading")
        self.history.show_buffer(7, state="reading", memory_bytes=8, flash_bytes=8)
        self.assert_violates("open_steps_stay_in_memory")
        self.history.node_changes = {3: {"state": "recovering"}}
        self.assert_violates("open_steps_stay_in_memory")
        for second in range(3, 7):
            self.history.show_buffer(second, state="reading", moving_bytes=8)
        self.assert_violates()
        self.history.show_buffer(7, state="reading", memory_bytes=7, flash_bytes=9)
        self.assert_violates("open_steps_stay_in_memory")

    def test_get_that_writes_astray(self) -> None:
        self.calls["c0 get"]["strayed"] = True
        self.assert_violates("gets_keep_to_their_memory")

    def test_failed_get_that_writes_astray(self) -> None:
        self.history.call("failed", "c0", "get", 5.5, "unavailable", step=0, strayed=True)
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
        self.history.stream = replace(STREAM, swapped=True, fill_timeout_ms=400)
        self.calls["lonely"]["at"] = 0.1
        self.calls["c1 told"] |= {"at": 0.5, "took": 0.1}
        self.assert_violates()
        self.calls["c1 told"]["at"] = 2
        self.assert_violates("each_step_is_delivered_once")

    def test_give_up_that_a_rank_never_hears_of(self) -> None:
        del self.calls["c1 told"]
        self.assert_violates("whole_group_hears_of_a_give_up")

    def test_give_up_refused_though_the_step_is_unfinished(self) -> None:
        self.history.call("refused", "c1", "give_up", 12, "conflict", step=1)
        self.assert_violates("whole_group_hears_of_a_give_up")

    def test_give_up_refused_though_nobody_can_have_opened_the_step(self) -> None:
        self.history.put("late seal", "p1", 12, 1, "dd")
        self.history.call("refused", "c1", "give_up", 14, "conflict", step=1)
        self.history.call("timed out", "c0", "next", 9, "not_yet")
        self.assert_violates("whole_group_hears_of_a_give_up")
        self.calls["timed out"]["at"] = 13
        self.assert_violates()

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

    def test_a_stall_excuses_only_its_own_time(self) -> None:
        self.calls["c0 end"] |= {"timeout_ms": 10, "took": 5}
        self.history.stalls = [(49, 51)]
        self.assert_violates("calls_keep_their_timeouts")
        self.history.stalls = [(49, 53)]
        self.assert_violates()

    def test_short_stalls_do_not_start_a_wait_afresh(self) -> None:
        self.calls["c0 end"] |= {"timeout_ms": 10, "took": 5}
        self.history.stalls = [(52.4, 52.7)]
        self.assert_violates("calls_keep_their_timeouts")

    def test_stalls_excuse_only_so_much(self) -> None:
        self.history.call("slow", "c0", "next", 30, "not_yet", took=14)
        self.history.stalls = [(30, 44)]
        self.assert_violates("calls_keep_their_timeouts")
        self.calls["slow"]["took"] = 12
        self.assert_violates()

    def test_a_wait_for_a_core_excuses_only_its_own_time(self) -> None:
        self.calls["c0 end"] |= {"timeout_ms": 10, "took": 5, "return_starved_ms": 9000}
        self.calls["c0 end"]["invoke_starved_ms"] = 7500
        self.history.stalls = [(50, 51.5)]
        self.assert_violates("calls_keep_their_timeouts")
        self.calls["c0 end"]["invoke_starved_ms"] = 6500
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
