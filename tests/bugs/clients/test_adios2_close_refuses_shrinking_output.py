"""A right ADIOS2 model without `BeginStep` now dies in `Close` when a rank has nothing to put, and
the advice kills it too.

Trigger: Open with Append, Put, Close for each output. Rank 1 puts no block in the second, as when
its sea ice has melted. Close throws "If the step is meant so, call EndStep first". With that
EndStep, rank 1 throws "EndStep was called outside a step".
Cause: `StepWriter::EndStep` (bindings/adios2/step_writer.cpp) asks only its own rank whether a step
has begun, and the rank that makes the holes is the one that has put nothing. `Close` asks all
ranks.
"""

from lab import Lab, expect, open_bug
from lab.adios import adios


@open_bug("adios2_close_refuses_shrinking_output")
def test_adios2_close_refuses_shrinking_output(lab: Lab, trigger: bool) -> None:
    lab.up()

    def model(stream: str, begin: str, end: str) -> list[str]:
        ice = "@0 put ice 4 0 1 2"
        return adios(
            f"write {stream}; {ice}; @1 put ice 4 2 3 4; close; append {stream}; "
            f"{begin}; {ice}; {end}; close",
            2,
        )

    plain = model("plain", "", "")
    advised = model("advised", "" if trigger else "begin", "end")
    expect(
        not plain or not advised,
        f"the model said {plain}, and after following that advice {advised}",
    )
