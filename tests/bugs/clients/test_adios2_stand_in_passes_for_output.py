"""An ADIOS2 model makes its stream with attributes and no step, and then appends each output.

An attempt to give attributes a step of their own broke that.
"""

from lab import Lab, expect, wait_until
from lab.adios import Paused, adios


def creation(*, has_attribute: bool) -> str:
    return "attribute a set;" * has_attribute + "write grid; put t 1 0 0; close; write s; close"


def output(value: int) -> str:
    return f"append s; begin; put t 1 0 {value}; end; close"


def test_adios2_stand_in_shifts_outputs(lab: Lab, trigger: bool) -> None:
    """FirstStep counts outputs, so a restart after three of them discards none.

    Only GoOn knows of the stand-in. A rank that has not opened the stream takes BeginOrJoin, and
    goes on after it. So every output's number is one too high.
    """
    lab.up()
    turns = [creation(has_attribute=trigger), output(7), output(8), output(9)]
    calls = "split 1;"
    for number, turn in enumerate(turns):
        calls += "".join(f"@{number % 2} {call};" for call in turn.split(";")) + "barrier;"
    assert adios(calls, 2, EndOfStream="Close", FirstStep=0, Run="first") == []
    assert adios(output(10), EndOfStream="Close", FirstStep=3) == []
    said = adios("read s; all t; close")
    expect(said == ["7", "8", "9", "10", "end"], f"the reader got {said}")


def test_adios2_stand_in_ends_reader(lab: Lab, trigger: bool) -> None:
    """The reader that is started for the first output gets it. It ends after the stand-in."""
    cluster = lab.up()
    model = Paused(f"{creation(has_attribute=trigger)}; pause; {output(7)}", EndOfStream="Close")
    reader = Paused("read s; pause; all t; close", OpenTimeoutSecs=300)
    reader.resume()
    wait_until(lambda: not cluster.steps("s"), "the reader to take what is there")
    assert model.finish() == []
    said = reader.finish()
    expect(said == ["7", "end"], f"the reader got {said}")
