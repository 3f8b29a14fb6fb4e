"""An ADIOS2 program's first later `Append` throws if, and only if, a reader may have ended."""

from lab import Lab, expect
from lab.adios import Paused, throws

MODEL = "write s; begin; put a 1 0 7; end; close; pause; append s; begin; put a 1 0 8; end; close"


def test_adios2_append_ends_reader_with_a_pool(lab: Lab, trigger: bool) -> None:
    """The reader is that of docs/python.md's thread pool. In the control, its task ends in time."""
    client = lab.up().connect()
    model = Paused(MODEL)
    tasks = [step.keep() for step in client.reader("s", "adios2")]
    if not trigger:
        tasks[0].release()
    said = model.finish()
    tasks[0].release()
    expect(
        throws(said, "EndOfStream") or len(tasks) == 2,
        "both ended cleanly, and one output is unread",
    )


def test_adios2_append_takes_retired_group_for_reader(lab: Lab, trigger: bool) -> None:
    """No reader has run. Release 0.4.0 goes on. In the control, no group is retired."""
    client = lab.up().connect()
    model = Paused(MODEL, Group="maps,movies")
    if trigger:
        client.retire("s", "movies")
    said = model.finish()
    expect(said == [], said)
