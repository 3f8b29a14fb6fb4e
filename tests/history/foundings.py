"""Checks that a cluster has one history, and that one which waits for its folders does nothing."""

from collections.abc import Iterator

from .order import Moment
from .record import Event, Record

SERVED = frozenset({"put", "get", "rewind", "abort"})


def _serving(record: Record) -> Iterator[tuple[Moment, Moment, Event]]:
    """Each status with a quorum, with when it was asked for and when it came."""
    for answered, status in record.events("status"):
        if status["quorum"]:
            yield answered._replace(seconds=status["asked_ns"] / 1e9), answered, status


def one_founding_serves(record: Record) -> Iterator[str]:
    """Another begins only when disks are given up, and the last one then never serves again."""
    losses = [moment for moment, event in record.events("disaster") if "disks" in event["loses"]]
    ends = [(moment, event["given_up"]) for moment, event in record.events("accepted_loss")]
    seen: dict[int, list[str]] = {}  # by machine
    for asked, answered, status in _serving(record):
        founding, earlier = status["founding"], seen.setdefault(answered.machine, [])
        if any(founding == ended and record.order.before(end, asked) for end, ended in ends):
            yield f"{answered}: founding {founding} serves, though it was given up"
        if earlier[-1:] == [founding]:
            continue
        if founding in earlier:
            yield f"{answered}: founding {founding} serves again after {earlier[-1]}"
        elif len(earlier) > sum(not record.order.before(answered, loss) for loss in losses):
            yield f"{answered}: founding {founding} follows {earlier[-1]}, with no disks given up"
        earlier.append(founding)


def a_waiting_cluster_does_nothing(record: Record) -> Iterator[str]:
    for end, wait in record.events("waited"):
        start = end._replace(seconds=wait["since_ns"] / 1e9)
        if wait["changed"]:
            yield f"{end}: {wait['changed']} changed while the cluster waited for folders"
        served = [
            (asked, answered, "a status had a quorum") for asked, answered, _ in _serving(record)
        ]
        calls = (call for call in record.every_call if call.op in SERVED and call.ok)
        served += [(call.invoked, call.returned, str(call)) for call in calls]
        for asked, answered, what in served:
            if record.order.before(start, asked) and record.order.before(answered, end):
                yield f"{what}, while the cluster lacked more folders than the parity covers"


def nothing_is_written_beneath_a_mount_point(record: Record) -> Iterator[str]:
    """A node whose device the operator has given up makes a new folder there."""
    for _, mount in record.events("mounted"):
        if mount["beneath"] and not mount["given_up"]:
            yield f"node {mount['node']} wrote {mount['beneath']}"
