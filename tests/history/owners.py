"""Checks that a rank has one owner, and a step one run."""

from collections.abc import Iterator

from .record import Record


def fenced_writers_are_refused(record: Record) -> Iterator[str]:
    """The recorder makes these calls only once a later open of the rank has returned."""
    for call in record.calls:
        if call.op in {"fenced_put", "fenced_close"} and call.ok:
            yield f"{call}, though its rank had been opened since"
        if call.code == "fenced" and f"rank {call.rank.number} " not in call.details["message"]:
            yield f"{call}, which does not name the rank"


def steps_have_one_run(record: Record) -> Iterator[str]:
    """The first run has a put in that step, and a writer that it has not ended."""
    for call in record.calls:
        if call.op == "second_run_put" and call.ok:
            yield f"{call}, while the step's first run was alive"
