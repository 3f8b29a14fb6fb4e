"""The check rejects each of these changes to the calls of honest workers."""

import unittest
from dataclasses import replace

from .example import STREAM, History
from .workers import each_step_is_done_by_one_worker


class WorkerTest(unittest.TestCase):
    def setUp(self) -> None:
        """Step 0 goes from c0 to c1, which releases it."""
        history = self.history = History()
        self.calls = history.calls
        history.stream = replace(STREAM, workers=2)
        history.put("put", "p0", 1, 0, "v")
        for delivery, who in ((1, "c0"), (2, "c1")):
            at, cells = 3 * delivery, {"cell of p0": "v"}
            history.call(f"{who} next", who, "next", at, step=0, delivery=delivery)
            history.call(f"{who} get", who, "get", at + 1, step=0, delivery=delivery, cells=cells)
            history.call(f"{who} release", who, "release", 10, step=0, delivery=delivery)
            history.call(f"{who} end", who, "next", 12, "end_of_stream")
        self.calls["c0 release"]["code"] = "conflict"

    def assert_found(self, words: str) -> None:
        found = "\n".join(each_step_is_done_by_one_worker(self.history.record()))
        assert words in found if words else not found, found

    def test_honest_workers(self) -> None:
        self.assert_found("")

    def test_unmarked_delivery(self) -> None:
        self.calls["c1 next"]["delivery"] = 1
        self.assert_found("not marked")

    def test_earlier_worker_releases(self) -> None:
        self.calls["c0 release"]["code"] = "ok"
        self.assert_found("another worker was given the step later")

    def test_early_end(self) -> None:
        self.calls["c1 release"]["at"] = 20
        self.assert_found("before step 0 was released")

    def test_step_freed_under_a_worker(self) -> None:
        self.calls["c1 get"]["code"] = "already_freed"
        self.assert_found("no worker had released it")

    def test_a_put_byte_may_equal_the_fill_value(self) -> None:
        self.calls["c1 get"]["cells"] = {"cell of p0": "fill"}
        self.assert_found("bytes that were not put")
        self.calls["put"]["cells"] = self.calls["c0 get"]["cells"] = {"cell of p0": "fill"}
        self.assert_found("")

    def test_wrong_bytes(self) -> None:
        self.calls["c1 get"]["cells"] = {"cell of p0": "w"}
        self.assert_found("bytes that were not put")
