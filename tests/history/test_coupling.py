"""The check rejects each of these changes to an honest coupler's calls."""

import unittest
from dataclasses import replace

from .coupling import coupled_streams_arrive_whole
from .example import STREAM, History


class CouplingTest(unittest.TestCase):
    def setUp(self) -> None:
        """One step, whose first put fails. A monitor is refused, and one consumer reads it."""
        self.history = History()
        self.calls = self.history.calls
        self.history.stream = replace(STREAM, coupled=True)
        calls = (
            "start_put unavailable, seal cancelled, put ok, seal ok, subscribe conflict, "
            "close ok, next ok, get ok, release ok, next end_of_stream"
        )
        for at, name in enumerate(calls.split(", ")):
            op, code = name.split()
            self.history.call(name, "p0", op, at, code, member="m", step=0, values=[1, 2])
            self.calls[name] |= {"consumers": 1, "consumer": 0, "may_skip": True}

    def assert_found(self, words: str) -> None:
        found = "\n".join(coupled_streams_arrive_whole(self.history.record()))
        assert words in found if words else not found, found

    def test_honest_coupler(self) -> None:
        self.assert_found("")

    def test_seal_passes_the_failed_put(self) -> None:
        self.calls["get ok"]["values"] = [0, 0]
        self.assert_found("with a hole")

    def test_seal_is_refused_after_a_saved_put(self) -> None:
        self.calls["start_put unavailable"]["code"] = "ok"
        self.assert_found("for no reason")

    def test_monitor_takes_the_backlog(self) -> None:
        self.calls["subscribe conflict"]["code"] = "ok"
        self.assert_found("would free the backlog")

    def test_new_rank_misses_the_backlog(self) -> None:
        self.calls["start_put unavailable"]["consumers"] = 2
        self.assert_found("consumer 1 of m was owed")

    def test_end_before_the_close(self) -> None:
        del self.calls["close ok"]
        self.assert_found("was owed")

    def test_step_is_given_twice(self) -> None:
        self.calls["again"] = self.calls["next ok"] | {"at": 8.5}
        self.assert_found("step 1 was due")
