"""Checks the nodes themselves. It needs the record of whoever started, added and drained them."""

from collections.abc import Iterator
from math import inf

from .record import Event, Record


def nodes_come_and_go_as_asked(record: Record) -> Iterator[str]:
    for events in record.machines.values():
        yield from _follow_members(events)


def _follow_members(events: list[Event]) -> Iterator[str]:
    members: set[int] | None = None
    leaving: set[int] = set()
    joining, changed_ns = 0, 0.0
    for event in events:
        if event["type"] == "founded":
            members = set(event["nodes"])
        if members is None:
            continue
        match event["type"]:
            case "joining":
                joining += 1
            case "joined":
                joining, changed_ns = joining - 1, event["ns"]
                members.add(event["node"])
            case "leaving":
                leaving.add(event["node"])
            case "staying":
                leaving.remove(event["node"])
            case "left":
                changed_ns = event["ns"]
                members.remove(event["node"])
                leaving.remove(event["node"])
            # The cluster is founded anew by the nodes in its file, and the others then join.
            case "disaster" if "everything" in event["loses"]:
                changed_ns = inf
            case "recovered" if changed_ns == inf:
                changed_ns = event["ns"]
            case "status" if event["protected"] and event["asked_ns"] > changed_ns:
                listed = {node["id"] for node in event["nodes"]}
                if not listed >= members - leaving or len(listed - members) > joining:
                    yield f"{event['ns']}: nodes {listed} are listed, in place of {members}"


def drained_nodes_leave_nothing(record: Record) -> Iterator[str]:
    for _, event in record.events("left"):
        if event["remains"]:
            yield f"node {event['node']} has left, but these remain: {event['remains']}"


def nothing_is_deleted_unasked(record: Record) -> Iterator[str]:
    for _, event in record.events("command"):
        outcome = f"`{event['words']}` exited with {event['exit_code']} ({event['message']})"
        if not event["kept"]:
            yield f"{outcome}, and an unreleased step could not be read afterwards"
        elif event["must_refuse"] and (event["exit_code"] != 1 or not event["names_the_step"]):
            yield f"{outcome}, in place of a refusal that names the unreleased step"


def down_leaves_nothing(record: Record) -> Iterator[str]:
    """With --discard, or once every step is released."""
    for _, event in record.events("taken_down"):
        if event["remains"]:
            yield f"after `down` ({event['message']}), these remain: {event['remains']}"


def nodes_keep_within_their_memory(record: Record) -> Iterator[str]:
    for _, memory in record.events("memory"):
        if (peak := peak_resident_bytes(record)) > memory["bytes"]:
            yield f"a node's resident size reached {peak}, with --memory {memory['bytes']}"


def peak_resident_bytes(record: Record) -> int:
    nodes = (node for _, status in record.events("status") for node in status["nodes"])
    return max((node["peak_rss_bytes"] for node in nodes), default=0)
