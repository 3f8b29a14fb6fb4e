"""In a stream's second run, an ADIOS2 reader whose writer is slow to start ends cleanly with no
step.

Trigger: the same pair of programs runs again on one cluster, and the model needs longer than
`OpenTimeoutSecs` (60 s, here 2) to reach its `Open`, as when it reads a large restart file. The
reader gets `EndOfStream` and exits with 0. In the first run the same reader waits for as long as it
takes (the control), and under SST it would throw.
Cause: `Next` in bindings/adios2/step_finder.cpp returns the earlier run's `end_of_stream` once the
writer is overdue.
"""

from lab import Lab, eventually, expect, open_bug
from lab.adios import Paused, adios, throws


@open_bug("adios2_early_reader_gets_old_runs_end")
def test_adios2_early_reader_gets_old_runs_end(lab: Lab, trigger: bool) -> None:
    lab.up()
    model = "write s; " + "".join(f"begin; put t 1 0 {n}; end; " for n in range(2)) + "close"
    if trigger:
        assert adios(model) == []
        assert adios("read s; all t; close") == ["0", "1", "end"]

    reader = Paused("read s; pause; all t; close", OpenTimeoutSecs=2)
    reader.resume()
    eventually(lambda: reader.has_said("end"), 6)  # The model starts up.
    assert adios(model) == []

    said = reader.finish()
    expect(
        said == ["0", "1", "end"] or (trigger and throws(said, "")),
        f"of two steps, the reader got {said}",
    )
