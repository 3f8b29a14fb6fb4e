"""The model accepts an honest director's calls, and rejects each of these changes to them."""

import unittest
from typing import Any

from .discards import Model
from .order import Moment
from .record import Call, Event, Process, Rank

DIRECTOR = Process("director", Rank("s", "director", 0), 0)


def event(op: str, code: str = "ok", step: int = 0, value: str = "") -> Event:
    return {"op": op, "code": code, "step": step, "cells": {"a00": value}}


class DiscardsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.events = {
            "put": event("put", value="old"),
            "next": event("next"),
            "rewind": event("rewind"),
            "stale put": event("put", "rewound", value="stale"),
            "attach": event("attach"),
            "put again": event("put", value="new"),
            "racing get": event("racing_get", value="old"),
            "told": event("next", "rewound"),
            "next again": event("next"),
            "get": event("get", value="new"),
            "abort": event("abort"),
            "get of the aborted": event("get", "aborted"),
            "put 1": event("put", step=1, value="one"),
            "next 1": event("next", step=1),
            "release": event("release", step=1),
            "get of the released": event("get", "already_freed", step=1),
        }

    def violations(self) -> list[str]:
        model, now = Model(), Moment(0, 0)
        calls = (Call(DIRECTOR, 0, e["op"], e["code"], now, now, e) for e in self.events.values())
        return [line for call in calls for line in model.follow(call)]

    def test_honest_record(self) -> None:
        assert not self.violations()

    def test_reader_is_told_once_for_each_rewind_that_may_have_counted(self) -> None:
        self.events["next again"]["code"] = "rewound"
        self.events["get"] = event("next")
        assert self.violations()
        self.events["racing get"] = event("rewind", "unavailable")
        assert not self.violations()

    def test_wrong_answers(self) -> None:
        changes: list[tuple[str, dict[str, Any]]] = [
            ("stale put", {"code": "ok"}),
            ("put again", {"code": "rewound"}),
            ("racing get", {"cells": {"a00": "new"}}),
            ("racing get", {"code": "data_lost"}),
            ("told", {"code": "ok"}),
            ("get", {"cells": {"a00": "old"}}),
            ("get", {"cells": {"a00": "new", "a01": "old"}}),
            ("get", {"code": "rewound"}),
            ("get of the aborted", {"code": "already_freed"}),
            ("next 1", {"step": 0}),
            ("get of the released", {"code": "ok", "cells": {"a00": "one"}}),
        ]
        for name, change in changes:
            with self.subTest(name, change=change):
                self.setUp()
                self.events[name] |= change
                assert self.violations()
