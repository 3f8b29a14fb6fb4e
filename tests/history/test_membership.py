"""The checks of the nodes reject each of these changes to an honest log."""

import unittest
from typing import Any

from .check import violations
from .record import Event, Record

COMMAND: Event = {"type": "command", "words": "", "message": "", "exit_code": 1}
COMMAND |= {"kept": True, "names_the_step": True}


def status(*nodes: int, **more: Any) -> Event:
    listed = [
        {"id": node, "pid": 1, "up": True, "state": "up", "leader": False, "peak_rss_bytes": 900}
        | {"memory_used": 0, "flash_used": 0}
        for node in nodes
    ]
    cover = {"losses_covered": 1, "parity_fragments": 1, "failure_domain": "node"}
    healthy = {"quorum": True, "protected": True, "buffers": []}
    return {"type": "status", "nodes": listed, "founding": "first", **healthy, **cover, **more}


class MembershipTest(unittest.TestCase):
    def setUp(self) -> None:
        self.events: dict[str, Event] = {
            "founded": {"type": "founded", "nodes": [0, 1, 2]},
            "memory": {"type": "memory", "bytes": 1000},
            "at first": status(0, 1, 2),
            "joining": {"type": "joining"},
            "while joining": status(0, 1, 2, 3),
            "joined": {"type": "joined", "node": 3},
            "after the join": status(0, 1, 2, 3),
            "leaving": {"type": "leaving", "node": 0},
            "while leaving": status(1, 2, 3),
            "left": {"type": "left", "node": 0, "remains": []},
            "asked before it left": status(0, 1, 2, 3, asked_ns=0),
            "to be removed": {"type": "leaving", "node": 1},
            "remove": COMMAND | {"must_refuse": False, "names_the_step": False},
            "staying": {"type": "staying", "node": 1},
            "at last": status(1, 2, 3),
            "down": COMMAND | {"must_refuse": True},
            "taken down": {"type": "taken_down", "message": "", "remains": []},
        }

    def assert_violates(self, *checks: str) -> None:
        log = [{"ns": ns, "asked_ns": ns} | each for ns, each in enumerate(self.events.values())]
        found = violations(Record({0: log}, {}))
        assert set(found) == {"something_was_read", *checks}, found

    def test_honest_log(self) -> None:
        self.assert_violates()

    def test_wrong_nodes(self) -> None:
        for name, nodes in (
            ("at first", (0, 1, 2, 3)),
            ("while joining", (0, 1, 3)),
            ("after the join", (0, 1, 2)),
            ("while leaving", (0, 2, 3)),
            ("at last", (0, 1, 2, 3)),
        ):
            with self.subTest(name):
                self.setUp()
                self.events[name] = status(*nodes)
                self.assert_violates("nodes_come_and_go_as_asked")

    def test_files_left_behind(self) -> None:
        self.events["left"]["remains"] = ["arena"]
        self.assert_violates("drained_nodes_leave_nothing")

    def test_command_deletes_or_does_not_refuse(self) -> None:
        changes: list[tuple[str, Event]] = [
            ("remove", {"kept": False}),
            ("down", {"kept": False}),
            ("down", {"exit_code": 0}),
            ("down", {"names_the_step": False}),
        ]
        for name, change in changes:
            with self.subTest(name, change=change):
                self.setUp()
                self.events[name] |= change
                self.assert_violates("nothing_is_deleted_unasked")

    def test_down_refuses_without_cause(self) -> None:
        self.events["taken down"]["remains"] = ["arena"]
        self.assert_violates("down_leaves_nothing")

    def test_node_past_its_memory(self) -> None:
        self.events["at first"]["nodes"][1]["peak_rss_bytes"] = 1001
        self.assert_violates("nodes_keep_within_their_memory")
