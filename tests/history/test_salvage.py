"""The model accepts an honest restarter's calls, and rejects each of these changes to them."""

import unittest
from dataclasses import asdict
from typing import Any

from .record import Event, Record, Stream
from .salvage import salvages_lose_nothing_in_silence

STREAM = Stream("s", 1, {"g": 1}, 8, salvaged=True)


def call(op: str, code: str = "ok", step: int = 0, value: str = "") -> Event:
    return {"op": op, "code": code, "step": step, "cells": {"a00": value}}


class SalvageTest(unittest.TestCase):
    """Steps 1 and 2 are lost while the first is open, and the model goes on at step 3."""

    def setUp(self) -> None:
        self.events: dict[str, Event] = {
            "attach": call("attach"),
            "put 0": call("put", value="zero"),
            "put 1": call("put", step=1, value="one"),
            "next 0": call("next"),
            "get 0": call("get", value="zero"),
            "release 0": call("release"),
            "next 1": call("next", step=1),
            "voters lost": {"type": "voters_lost"},
            "put 2": call("put", step=2, value="two"),
            "salvaged": {"type": "salvaged"},
            "put 3": call("put", "data_lost", 3),
            "get 1": call("get", "data_lost", 1),
            "release 1": call("release", step=1),
            "attach too soon": call("attach", "data_lost"),
            "rewind": call("rewind", step=3),
            "attach again": call("attach"),
            "old put": call("old_put", "data_lost", 3),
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

    def violations(self) -> list[str]:
        machine: list[Event] = [{"type": "started", "process": "r", "stream": asdict(STREAM)}]
        machine[0] |= {"group": "restarter", "rank": 0}
        log: list[Event] = []
        for ns, event in enumerate(self.events.values()):
            if "op" in event:
                log += [event | {"ns": ns}] * 2
            else:
                machine.append(event | {"ns": ns})
        return list(salvages_lose_nothing_in_silence(Record({0: machine}, {"r": log})))

    def test_honest_record(self) -> None:
        assert not self.violations()

    def test_call_during_a_salvage_may_have_either_answer(self) -> None:
        self.events["put 2"]["code"] = "data_lost"
        assert not self.violations()

    def test_no_loss_without_a_salvage(self) -> None:
        del self.events["voters lost"], self.events["salvaged"]
        assert self.violations()

    def test_reader_must_hear_of_the_loss_and_of_the_rewind(self) -> None:
        for name in ("told", "told of the rewind"):
            with self.subTest(name):
                self.setUp()
                del self.events[name]
                assert self.violations()

    def test_new_reader_must_hear_of_a_gap_only(self) -> None:
        self.events["same reader"] = call("new_reader")
        del self.events["told of the rewind"]
        assert not self.violations()
        del self.events["told"]
        assert self.violations()
        self.events["rewind"]["step"] = 2
        assert not self.violations()

    def test_wrong_answers(self) -> None:
        changes: list[tuple[str, dict[str, Any]]] = [
            ("put 1", {"code": "data_lost"}),
            ("put 3", {"code": "ok"}),
            ("get 1", {"code": "ok", "cells": {"a00": "one"}}),
            ("release 1", {"code": "data_lost"}),
            ("attach too soon", {"code": "ok"}),
            ("attach again", {"code": "data_lost"}),
            ("old put", {"code": "ok"}),
            ("old put", {"code": "rewound"}),
            ("open 2", {"code": "ok"}),
            ("put 3 again", {"code": "data_lost"}),
            ("same reader", {"code": "data_lost", "step": 1}),
            ("told", {"step": 3}),
            ("next 3", {"step": 2}),
            ("get 3", {"cells": {"a00": "two"}}),
            ("next 4", {"code": "data_lost"}),
            ("next 4", {"code": "rewound"}),
        ]
        for name, change in changes:
            with self.subTest(name, change=change):
                self.setUp()
                self.events[name] |= change
                assert self.violations()
