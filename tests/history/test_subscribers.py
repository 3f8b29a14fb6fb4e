"""The check rejects each of these changes to an honest subscriber's calls."""

import unittest
from dataclasses import replace

from .example import STREAM, History
from .subscribers import subscribers_miss_nothing_in_silence


class SubscriberTest(unittest.TestCase):
    def setUp(self) -> None:
        """It asks for even steps with array a, from 2 on. It reads 2 and 8, and skips 6 and 10."""
        history = self.history = History()
        self.calls = history.calls
        history.stream = replace(STREAM, subscribers=1)
        for step in range(11):
            arrays = ["b"] if step == 4 else ["a", "b"]
            history.call(f"declare {step}", "p0", "declare", step, step=step, arrays=arrays)
            history.put(f"put {step}", "p0", step + 0.5, step, f"v{step}")
        history.call("join", "c0", "subscribe", 1, every=2, arrays=["a"], may_skip=True, first=2)
        self.calls["join"]["ranks"] = 2
        for step, skipped in ((2, []), (8, [6])):
            history.call(f"next {step}", "c0", "next", step + 1, step=step, skipped=skipped)
            history.call(f"open {step}", "c0", "open", step + 2, step=step, skipped=skipped)
            cells = {"cell of p0": f"v{step}"}
            history.call(f"get {step}", "c0", "get", step + 3, step=step, cells=cells)
            history.call(f"release {step}", "c0", "release", step + 4, step=step)
        history.call("end", "c0", "skipped", 20, skipped=[10])

    def assert_found(self, words: str) -> None:
        found = "\n".join(subscribers_miss_nothing_in_silence(self.history.record()))
        assert words in found if words else not found, found

    def test_honest_subscriber(self) -> None:
        self.assert_found("")

    def test_a_monitor_is_refused_only_while_steps_may_wait(self) -> None:
        terms = {"every": 1, "arrays": [], "may_skip": True, "from_oldest": False, "first": 11}
        self.history.call("monitor", "c1", "subscribe", 30, "conflict", ranks=1)
        self.calls["monitor"] |= terms
        self.assert_found("")
        self.history.call("analysis", "p1", "subscribe", 25, ranks=1)
        self.calls["analysis"] |= terms | {"may_skip": False}
        self.assert_found("conflict")
        self.history.call("leaving", "c0", "unsubscribe", 27)
        self.assert_found("")
        self.calls["monitor"] |= {"who": "p1", "at": -1}
        self.assert_found("conflict")

    def test_untold_skip(self) -> None:
        self.calls["next 8"]["skipped"] = self.calls["open 8"]["skipped"] = []
        self.assert_found("passing over step 6")

    def test_untold_skip_at_the_end(self) -> None:
        self.calls["end"]["skipped"] = []
        self.assert_found("passing over step 10")

    def test_first_step_is_not_delivered(self) -> None:
        self.calls["join"]["first"] = 0
        self.assert_found("passing over step 0")

    def test_skip_without_max_lag(self) -> None:
        self.calls["join"]["may_skip"] = False
        self.assert_found("not one to be skipped")

    def test_opened_step_is_skipped(self) -> None:
        self.calls["end"]["skipped"] = [8, 10]
        self.assert_found("naming step 8")

    def test_only_a_step_that_a_lone_reader_left_open_may_be_skipped(self) -> None:
        self.calls["end"]["skipped"] = [8, 10]
        self.history.call("again", "c0", "subscribe", 15, ranks=3)
        self.assert_found("naming step 8")
        self.calls["again"]["ranks"] = 1
        self.assert_found("")
        self.history.call("last release", "c0", "release", 13, step=8)
        self.assert_found("naming step 8")

    def test_ranks_are_told_differently(self) -> None:
        self.calls["open 8"]["skipped"] = []
        self.assert_found("other skips")

    def test_step_that_was_not_asked_for(self) -> None:
        self.calls["declare 8"]["arrays"] = ["b"]
        self.assert_found("not asked for")

    def test_step_is_freed_under_its_reader(self) -> None:
        self.calls["get 8"]["code"] = "already_freed"
        self.assert_found("already_freed")

    def test_wrong_bytes(self) -> None:
        self.calls["get 8"]["cells"] = {"cell of p0": "v6"}
        self.assert_found("not put")
