"""A reader whose writer is slow to start does not take an earlier run's end for its own."""

from lab import Lab, eventually, expect
from lab.adios import Paused, adios, throws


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
