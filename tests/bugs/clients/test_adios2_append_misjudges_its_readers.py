"""An ADIOS2 program's later `Append` is neither missed nor refused, whatever its readers do."""

from lab import Lab, error_of, expect
from lab.adios import Paused
from sluice.errors import NotYetError

MODEL = "write s; begin; put a 1 0 7; end; close; pause; append s; begin; put a 1 0 8; end; close"


def test_adios2_append_ends_reader_with_a_pool(lab: Lab, trigger: bool) -> None:
    """The reader is that of docs/python.md's thread pool. In the control, its task ends in time."""
    client = lab.up().connect()
    model = Paused(MODEL)
    reader = client.reader("s", "adios2")
    tasks = [reader.next().keep()]
    if not trigger:
        tasks[0].release()
    reader.timeout = 1
    expect(isinstance(error_of(reader.next), NotYetError), "the stream ended")
    reader.timeout = None
    assert model.finish() == []
    tasks += [step.keep() for step in reader]
    expect(len(tasks) == 2, "both ended cleanly, and one output is unread")


def test_adios2_append_takes_retired_group_for_reader(lab: Lab, trigger: bool) -> None:
    """No reader has run. Release 0.4.0 goes on. In the control, no group is retired."""
    client = lab.up().connect()
    model = Paused(MODEL, Group="maps,movies")
    if trigger:
        client.retire("s", "movies")
    said = model.finish()
    expect(said == [], said)
