"""What readers hear of silent producers: each check rejects a record that is doctored for it."""

from dataclasses import replace

from .example import PRODUCERS, STREAM, DoctoredHistory, ns
from .producers import named_ranks

LOST = "the next step of 's': producer {} went silent without closing the stream"


class LostProducerTest(DoctoredHistory):
    """p1 dies at second 32, between steps, and c0 hears of it 2 s later."""

    def setUp(self) -> None:
        super().setUp()
        for who in PRODUCERS:
            self.history.call(f"{who} attach", who, "attach", 0.2)
        del self.calls["p1 close"], self.calls["c0 end"], self.calls["c1 end"]
        self.history.ends["p1"] = 32
        self.history.call("told", "c0", "next", 31, "producer_lost", took=3, timeout_ms=20_000)
        self.calls["told"]["message"] = LOST.format("rank 1 (on 'b')")
        self.history.call("c0 moves on", "c0", "release", 26, step=1)

    def test_honest_record(self) -> None:
        self.assert_violates()

    def test_ranks_are_read_from_the_message(self) -> None:
        self.calls["told"]["message"] = LOST.format("ranks 3, 10 (on 'n 7'), 12, and 5 more")
        told = next(call for call in self.history.record().calls if call.code == "producer_lost")
        assert named_ranks(told) == {3, 10, 12}

    def test_wrong_rank_or_none(self) -> None:
        for ranks in ("rank 0", "rank 7", ""):
            with self.subTest(ranks):
                self.calls["told"]["message"] = LOST.format(ranks)
                self.assert_violates("only_silent_producers_are_lost")

    def test_lost_before_the_lease_ends(self) -> None:
        self.calls["told"]["took"] = 1.5
        self.assert_violates("only_silent_producers_are_lost")

    def test_lost_soon_after_a_short_life(self) -> None:
        self.calls["p1 attach"]["at"] = 31.5
        self.calls["told"]["took"] = 1.5
        self.assert_violates("only_silent_producers_are_lost")

    def test_a_long_fill_timeout_lengthens_the_lease(self) -> None:
        self.history.stream = replace(STREAM, fill_timeout_ms=4000)
        for name in ("c0 told", "c1 told"):
            self.calls[name] |= {"took": 4, "timeout_ms": 8000}
        self.assert_violates("only_silent_producers_are_lost")
        self.calls["told"]["took"] = 5
        self.assert_violates()

    def test_producer_that_only_computes(self) -> None:
        del self.history.ends["p1"]
        self.assert_violates("only_silent_producers_are_lost")
        self.history.unprotected = {32, 33}
        self.assert_violates("only_silent_producers_are_lost")

    def test_only_a_long_stall_can_silence_a_producer(self) -> None:
        del self.history.ends["p1"]
        self.history.stalls = [(30 + 0.4 * n, 30.4 + 0.4 * n) for n in range(10)]
        self.assert_violates("only_silent_producers_are_lost")
        self.history.stalls = [(32, 34)]
        self.assert_violates()

    def test_only_a_cut_of_its_own_host_can_silence_a_producer(self) -> None:
        del self.history.ends["p1"]
        self.history.cuts = [(32, 35, 1)]
        self.assert_violates("only_silent_producers_are_lost")
        self.history.cuts = [(32, 35, 0)]
        self.assert_violates()

    def test_death_that_is_noticed_late(self) -> None:
        self.history.ends["p1"] = 36
        self.assert_violates("only_silent_producers_are_lost")
        self.history.unwatched = {"p1"}
        self.assert_violates()
        self.history.put("alive after all", "p1", 35, 1, "dd", "aborted")
        self.assert_violates("only_silent_producers_are_lost")

    def test_paused_producer_is_lost_only_until_it_wakes(self) -> None:
        del self.history.ends["p1"]
        pause = {"type": "resumed", "process": "p1", "paused_ns": ns(0, 32), "ns": ns(0, 35)}
        self.history.notes.append(pause)
        self.assert_violates()
        self.calls["told"]["at"] = 39
        self.assert_violates("only_silent_producers_are_lost")
        self.history.without_quorum = {35, 36, 37}
        self.assert_violates()
        self.history.without_quorum, self.history.unanswered = set(), {36}
        self.assert_violates("only_silent_producers_are_lost")
        self.history.unanswered = {36, 37}
        self.assert_violates()

    def test_an_outage_silences_no_producer(self) -> None:
        del self.history.ends["p1"]
        self.history.without_quorum = {30, 31, 32}
        self.assert_violates("only_silent_producers_are_lost")

    def test_late_word(self) -> None:
        self.calls["told"]["took"] = 7
        self.assert_violates("readers_hear_of_lost_producers")
        self.history.unprotected = {34}
        self.assert_violates()
        self.history.unprotected, self.history.unsampled = set(), {34}
        self.assert_violates()

    def test_word_that_is_taken_back(self) -> None:
        self.history.call("silence", "c0", "next", 41, "not_yet", took=8, timeout_ms=8000)
        self.assert_violates("readers_hear_of_lost_producers")


class IncompleteTest(DoctoredHistory):
    def test_names_a_rank_that_sealed_or_omits_one_that_did_not(self) -> None:
        for ranks in ("ranks 0, 1", "rank 0", "nobody"):
            with self.subTest(ranks):
                self.calls["c0 told"]["message"] = f"incomplete: {ranks} did not seal"
                self.assert_violates("incomplete_names_the_missing")

    def test_before_the_fill_timeout_unless_a_rank_is_lost(self) -> None:
        self.history.call("p1 attach", "p1", "attach", 0.2)
        self.calls["c0 told"]["took"] = 0.05
        self.assert_violates("incomplete_waits_for_the_timeout")
        pause = {"type": "resumed", "process": "p1", "paused_ns": ns(0, 7), "ns": ns(0, 12)}
        self.history.notes.append(pause)
        self.assert_violates()

    def test_soon_after_anothers_put_only_if_the_missing_rank_has_closed(self) -> None:
        self.history.call("p1 attach", "p1", "attach", 0.2)
        self.history.put("more", "p0", 11.1, 1, "ee")
        self.calls["more"] |= {"part": 1, "seal": False}
        self.calls["c0 told"] |= {"at": 11.4, "took": 0.1}
        self.assert_violates("incomplete_waits_for_the_timeout")
        self.history.call("p1 close", "p1", "close", 9)
        self.assert_violates()

    def test_a_close_counts_no_more_once_the_stream_is_reopened(self) -> None:
        self.history.call("p1 attach", "p1", "attach", 0.2)
        self.history.put("more", "p0", 11.1, 1, "ee")
        self.calls["more"] |= {"part": 1, "seal": False}
        self.calls["c0 told"] |= {"at": 11.4, "took": 0.1}
        self.history.call("p1 close", "p1", "close", 9)
        self.history.call("p0 again", "p0", "attach", 9.5)
        self.assert_violates()
        self.history.call("p0 first close", "p0", "close", 9)
        self.assert_violates("incomplete_waits_for_the_timeout")

    def test_a_rank_that_has_begun_has_a_lease_from_its_own_start(self) -> None:
        self.history.call("p1 attach", "p1", "attach", 0.2)
        self.history.put("more", "p0", 14.1, 1, "ee")
        self.calls["more"] |= {"part": 1, "seal": False}
        self.calls["c0 told"] |= {"at": 14.4, "took": 0.1}
        for code in ("ok", "unavailable"):
            with self.subTest(code):
                self.history.put("begun", "p1", 13.2, 1, "ff", code)
                self.calls["begun"] |= {"part": 1, "seal": False}
                self.assert_violates("incomplete_waits_for_the_timeout")
                self.calls["begun"]["at"] = 12.4
                self.assert_violates()

    def test_soon_after_a_put_unless_that_brought_nothing(self) -> None:
        self.history.call("p1 attach", "p1", "attach", 0.2)
        self.history.put("more", "p1", 11.1, 1, "ee")
        self.calls["more"] |= {"part": 1, "seal": False}
        self.calls["c0 told"] |= {"at": 11.4, "took": 0.1}
        self.assert_violates("incomplete_waits_for_the_timeout")
        self.calls["more"] |= {"bytes": 0, "cells": {}}
        self.assert_violates()
