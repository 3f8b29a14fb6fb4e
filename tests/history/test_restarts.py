"""The model accepts an honest restarter's calls, and rejects each of these changes to them."""

import unittest
from dataclasses import asdict, replace
from typing import Any

from .record import Event, Record, Stream
from .restarts import restarts_lose_nothing_in_silence

STREAM = Stream("s", 1, {"g": 1}, 8, restarted=True)


def call(op: str, code: str = "ok", step: int = 0, value: str = "", **more: Any) -> Event:
    return {"op": op, "code": code, "step": step, "from": step, "cells": {"a00": value}, **more}


class Restarts(unittest.TestCase):
    stream = STREAM

    def setUp(self) -> None:
        self.events: dict[str, Event] = {}

    def violations(self) -> list[str]:
        machine: list[Event] = [{"type": "started", "process": "r", "stream": asdict(self.stream)}]
        machine[0] |= {"group": "restarter", "rank": 0}
        log: list[Event] = []
        for ns, event in enumerate(self.events.values()):
            if "op" in event:
                log += [event | {"ns": ns, "type": kind} for kind in ("invoke", "return")]
            else:
                machine.append(event | {"ns": ns})
        return list(restarts_lose_nothing_in_silence(Record({0: machine}, {"r": log})))

    def assert_rejects(self, *changes: tuple[str, Event | None]) -> None:
        """Each alone. None leaves the event out."""
        assert not self.violations(), self.violations()
        for name, change in changes:
            with self.subTest(name, change=change):
                self.setUp()
                if change is None:
                    del self.events[name]
                else:
                    self.events[name] |= change
                assert self.violations()


class LostStepsTest(Restarts):
    """Steps 1 and 2 are lost while the first is open, and the model goes on at step 3."""

    def setUp(self) -> None:
        self.events = {
            "attach": call("attach"),
            "put 0": call("put", value="zero"),
            "put 1": call("put", step=1, value="one"),
            "next 0": call("next"),
            "get 0": call("get", value="zero"),
            "release 0": call("release"),
            "next 1": call("next", step=1),
            "disaster": {"type": "disaster", "loses": ["voters"]},
            "put 2": call("put", step=2, value="two"),
            "recovered": {"type": "recovered"},
            "put 3": call("put", "data_lost", 3),
            "get 1": call("get", "data_lost", 1),
            "release 1": call("release", step=1),
            "attach too soon": call("attach", "data_lost"),
            "rewind": call("rewind", step=3),
            "attach again": call("attach"),
            "old put": call("lost_put", "data_lost", 3),
            "open 2": call("open", "data_lost", 2),
            "put 3 again": call("put", step=3, value="three"),
            "same reader": call("next", "unavailable"),
            "told": call("next", "data_lost", 1),
            "told of the rewind": call("next", "rewound", 3),
            "next 3": call("next", step=3),
            "get 3": call("get", step=3, value="three"),
            "release 3": call("release", step=3),
            "put 4": call("put", step=4),
            "new reader": call("new_reader"),
            "next 4": call("next", step=4),
        }

    def test_call_during_a_disaster_may_have_either_answer(self) -> None:
        self.events["put 2"]["code"] = "data_lost"
        assert not self.violations()

    def test_no_loss_without_a_disaster(self) -> None:
        del self.events["disaster"], self.events["recovered"]
        assert self.violations()

    def test_reader_must_hear_of_the_loss_and_of_the_rewind(self) -> None:
        self.assert_rejects(("told", None), ("told of the rewind", None))

    def test_new_reader_must_hear_of_a_gap_only(self) -> None:
        self.events["same reader"] = call("new_reader")
        del self.events["told of the rewind"]
        assert not self.violations()
        del self.events["told"]
        assert self.violations()
        self.events["rewind"]["step"] = 2
        assert not self.violations()

    def test_wrong_answers(self) -> None:
        self.assert_rejects(
            ("put 1", {"code": "data_lost"}),
            ("put 3", {"code": "ok"}),
            ("get 1", {"code": "ok", "cells": {"a00": "fill"}}),
            ("release 1", {"code": "data_lost"}),
            ("attach too soon", {"code": "ok"}),
            ("rewind", {"code": "data_lost"}),
            ("attach again", {"code": "data_lost"}),
            ("old put", {"code": "ok"}),
            ("old put", {"code": "rewound"}),
            ("put 3 again", {"code": "data_lost"}),
            ("same reader", {"code": "data_lost", "step": 1}),
            ("told", {"step": 3}),
            ("next 3", {"step": 1}),
            ("next 3", {"code": "end_of_stream"}),
            ("get 3", {"cells": {"a00": "two"}}),
            ("next 4", {"code": "data_lost"}),
            ("next 4", {"code": "rewound"}),
        )


class RebootTest(Restarts):
    """Every host reboots. Step 0 was released, 1 aborted and 2 evicted, and 3 is lost."""

    def setUp(self) -> None:
        self.events = {
            "attach": call("attach"),
            **{f"put {step}": call("put", step=step, value=str(step)) for step in range(4)},
            "survey": call("survey", evicted=[0, 1, 2]),
            "next 0": call("next"),
            "get 0": call("get", value="0"),
            "release 0": call("release"),
            "abort 1": call("abort", step=1),
            "disaster": {"type": "disaster", "loses": ["voters"]},
            "recovered": {"type": "recovered"},
            "new reader": call("new_reader"),
            "next 2": call("next", step=2),
            "get 2": call("get", step=2, value="2"),
            "release 2": call("release", step=2),
            "told": call("next", "data_lost", 3),
            "end": call("next", "end_of_stream"),
        }

    def test_wrong_answers(self) -> None:
        self.assert_rejects(
            ("next 2", {"step": 0}),
            ("next 2", {"step": 1}),
            ("get 2", {"code": "data_lost"}),
            ("get 2", {"cells": {"a00": "fill"}}),
            ("told", None),
        )

    def test_closed_stream_that_lost_nothing_need_say_nothing(self) -> None:
        del self.events["new reader"], self.events["told"]
        self.events["put 3"] = call("close")
        assert not self.violations()
        self.events["put 3"] = call("survey", evicted=[])
        assert self.violations()

    def test_close_that_follows_the_disaster_must_fail(self) -> None:
        self.events["end"] = call("close")
        assert self.violations()
        self.events["end"] = call("close", "data_lost")
        assert not self.violations()

    def test_evicted_step_is_lost_only_with_disks(self) -> None:
        del self.events["next 2"], self.events["get 2"], self.events["release 2"]
        self.events["told"]["step"] = 2
        assert self.violations()
        self.events["disaster"]["loses"] = ["voters", "disks"]
        assert not self.violations()


class ReopenedStreamTest(Restarts):
    """A stream is closed when all hosts reboot, and is rewound before its reader calls again."""

    def setUp(self) -> None:
        self.events = {
            "attach": call("attach"),
            "put 0": call("put", value="zero"),
            "next 0": call("next"),
            "get 0": call("get", value="zero"),
            "release 0": call("release"),
            "close": call("close"),
            "disaster": {"type": "disaster", "loses": ["voters"]},
            "recovered": {"type": "recovered"},
            "rewind": call("rewind"),
            "told": call("next", "rewound"),
        }

    def test_only_a_stream_that_was_closed_need_tell_of_no_loss(self) -> None:
        self.assert_rejects(("close", None), ("told", {"code": "end_of_stream"}))

    def test_a_later_disaster_is_news(self) -> None:
        told = self.events.pop("told")
        self.events["again"] = self.events["disaster"]
        self.events["recovered again"] = self.events["recovered"]
        self.events["told"] = told
        assert self.violations()


class CutOffAbortTest(Restarts):
    """Every host reboots while a step on flash is being aborted."""

    def setUp(self) -> None:
        self.events = {
            "attach": call("attach"),
            "put": call("put", value="zero"),
            "survey": call("survey", evicted=[0]),
            "earlier": call("abort", "unavailable"),
            "disaster": {"type": "disaster", "loses": ["voters"]},
            "abort": call("abort", "data_lost"),
            "recovered": {"type": "recovered"},
            "open": call("open"),
            "get": call("get", value="zero"),
        }

    def test_that_excuses_no_loss(self) -> None:
        self.assert_rejects(("get", {"code": "data_lost"}))


class SecondDisasterTest(Restarts):
    """The reader has been told that step 0 is lost. The hosts reboot again before the rewind."""

    def setUp(self) -> None:
        self.events = {
            "attach": call("attach"),
            "put 0": call("put", value="zero"),
            "next 0": call("next"),
            "disaster": {"type": "disaster", "loses": ["voters"]},
            "recovered": {"type": "recovered"},
            "told": call("next", "data_lost"),
            "meanwhile": call("next", "unavailable"),
            "second": {"type": "disaster", "loses": ["voters"]},
            "recovered again": {"type": "recovered"},
            "rewind": call("rewind", step=1),
            "attach again": call("attach"),
            "put 1": call("put", step=1, value="one"),
            "told again": call("next", "unavailable"),
            "told of the rewind": call("next", "rewound", 1),
            "next 1": call("next", step=1),
            "get 1": call("get", step=1, value="one"),
        }

    def assert_must_be_told_again(self) -> None:
        assert self.violations()
        self.events["told again"] = call("next", "data_lost")
        assert not self.violations()

    def test_it_need_not_be_told_again_but_may(self) -> None:
        assert not self.violations()
        self.events["told again"] = call("next", "data_lost")
        assert not self.violations()

    def test_it_must_be_told_once(self) -> None:
        self.assert_rejects(("told", None), ("told", {"step": 1}), ("told of the rewind", None))

    def test_it_must_be_told_again_if_disks_were_lost(self) -> None:
        self.events["second"]["loses"] = ["voters", "disks"]
        self.assert_must_be_told_again()

    def test_it_must_be_told_again_if_the_stream_had_been_rewound(self) -> None:
        self.events["meanwhile"] = call("rewind", step=1)
        self.assert_must_be_told_again()

    def test_word_of_the_first_that_comes_after_the_rewind_does_not_cover_the_second(self) -> None:
        self.events["told"] = call("rewind", step=1)
        self.events["meanwhile"] = call("next", "data_lost")
        self.assert_must_be_told_again()

    def test_it_must_be_told_of_a_third_after_the_rewind(self) -> None:
        self.events |= {
            "third": {"type": "disaster", "loses": ["voters"]},
            "recovered at last": {"type": "recovered"},
            "last rewind": call("rewind", step=2),
            "last word": call("next", "rewound", 2),
        }
        assert self.violations()
        self.events["last word"] = call("next", "data_lost", 1)
        assert not self.violations()

    def test_a_wrong_answer_is_one_violation(self) -> None:
        del self.events["told of the rewind"]
        assert len(self.violations()) == 1


class EmptyDisksTest(Restarts):
    def setUp(self) -> None:
        self.events = {
            "attach": call("attach"),
            "put": call("put", value="zero"),
            "disaster": {"type": "disaster", "loses": ["voters", "disks", "everything"]},
            "recovered": {"type": "recovered"},
            "old put": call("put", "data_lost"),
            "rewind": call("rewind"),
            "attach again": call("attach"),
            "put again": call("put", value="one"),
        }

    def test_old_writer_is_told_and_the_stream_goes_on(self) -> None:
        self.assert_rejects(("old put", {"code": "ok"}), ("put again", {"code": "data_lost"}))

    def test_rewind_is_word_enough_of_the_loss(self) -> None:
        del self.events["old put"]
        self.assert_rejects(("put again", {"code": "data_lost"}))


class RestartedConsumerTest(Restarts):
    """It has archived step 0, and restarts along with the model, which puts that step again."""

    def setUp(self) -> None:
        self.events = {
            "put": call("put", value="old"),
            "next": call("next"),
            "get": call("get", value="old"),
            "release": call("release"),
            "rewind": call("rewind"),
            "new reader": call("new_reader"),
            "put again": call("put", value="new"),
            "told": call("next", "rewound"),
            "next again": call("next", attempt=1),
            "get again": call("get", value="new"),
            "release again": call("release"),
            "end": call("next", "end_of_stream"),
        }

    def test_wrong_answers(self) -> None:
        self.assert_rejects(
            ("told", None),
            ("told", {"from": 1}),
            ("next again", {"attempt": 0}),
            ("next again", {"attempt": 2}),
            ("get again", {"cells": {"a00": "old"}}),
            ("end", {"code": "rewound"}),
        )

    def test_only_lost_disks_repeat_a_rewind_after_an_open(self) -> None:
        del self.events["end"]
        self.events |= {
            "disaster": {"type": "disaster", "loses": ["voters"]},
            "recovered": {"type": "recovered"},
            "lost": call("next", "data_lost"),
            "told again": call("next", "rewound"),
        }
        assert self.violations()
        self.events["disaster"]["loses"] = ["voters", "disks"]
        assert not self.violations()
        self.events["disaster"]["loses"] = ["voters"]
        del self.events["release again"]
        assert self.violations()


class ScriptTest(Restarts):
    """The stream is rewound between a script's get and its release, and under a waiting put."""

    stream = replace(STREAM, scripted=True)

    def setUp(self) -> None:
        self.events = {
            "put": call("put", value="old"),
            "get": call("get", value="old"),
            "rewind": call("rewind"),
            "late put": call("late_put", "rewound"),
            "put again": call("put", value="new"),
            "release": call("release", "rewound"),
            "next": call("next"),
            "get again": call("get", value="new"),
            "release again": call("release"),
            "end": call("next", "end_of_stream"),
        }

    def test_wrong_answers(self) -> None:
        self.assert_rejects(("late put", {"code": "ok"}), ("release", {"code": "ok"}))

    def test_it_is_judged_after_every_disk_was_emptied(self) -> None:
        del self.events["end"]
        self.events |= {
            "disaster": {"type": "disaster", "loses": ["voters", "disks", "everything"]},
            "recovered": {"type": "recovered"},
            "last put": call("put", "data_lost", 1),
        }
        assert not self.violations()
        self.events["last put"]["code"] = "ok"
        assert self.violations()

    def test_release_frees_the_new_step_unread(self) -> None:
        del self.events["next"], self.events["get again"], self.events["release again"]
        assert any("passing over step 0" in line for line in self.violations())
