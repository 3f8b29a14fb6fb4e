"""An ADIOS2 reader ends cleanly after the first output of a model that opens its stream with
`Append` for each output.

Trigger: Open, put, Close at every output, which docs/adios2.md supports ("A later `Open` goes on
after the program's last step"), and a reader that keeps up. It gets `EndOfStream` and exits with 0
while the model still runs. The later steps then wait for nobody, and at last stall the model.
Whether the reader sees one step or all depends only on timing.
Cause: bindings/adios2/step_writer.cpp closes the stream at every `Close`, and `Next` in
step_finder.cpp waits for another writer only if the reader has read nothing.
"""

from lab import Lab, eventually, expect, open_bug, wait_until
from lab.adios import Paused, throws


@open_bug("adios2_append_ends_running_reader")
def test_adios2_append_ends_running_reader(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    first, *later = (f"begin; put t 1 0 {n}; end; " for n in range(3))
    leave, come_back = ("close; ", "append s; ") if trigger else ("", "")
    model = Paused(
        f"write s; {first}{leave}pause; " + come_back + (leave + come_back).join(later) + "close"
    )
    reader = Paused("read s; pause; all t; close")
    reader.resume()
    wait_until(lambda: not cluster.steps(), "the first output to be read")
    eventually(lambda: reader.has_said("end"), 3)  # The model computes.

    wrote = model.finish()
    if trigger and throws(wrote, "Append"):
        return
    assert wrote == []
    said = reader.finish()
    expect(
        said == ["0", "1", "2", "end"] or (trigger and throws(said, "")),
        f"of three outputs, the reader got {said}",
    )
