"""With `EndOfStream=Exit`, readers get the end when the program exits with 0 or opens the stream
with `Write` again. If it fails, they are told that the writer died.

A program puts a step, closes, and opens the stream with `Write` while that step is unread. The open
is refused, and the program dies of that exception. The stream was not opened again, and the program
failed, so its reader should get `producer_lost`. It gets a clean end, and takes the failed run for
a whole one.

Cause: the constructor of `Engine` (bindings/adios2/engine.cpp) calls `EndHeldStream` before
`BeginRun` has decided whether the open may go ahead.

Rule: a call that is refused has no effect. The held stream ends only once `MakeWay` has succeeded.
"""

import sluice
from lab import Lab, error_of, expect
from lab.adios import adios


def test_adios2_refused_open_ends_stream(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    failure = "write s" if trigger else "fail"
    assert "failed" in adios(f"write s; begin; fill v 2 0 2 1; end; close; {failure}")
    reader = client.reader("s", "adios2", timeout=100)
    reader.next().release()
    told = error_of(reader.next)
    expect(isinstance(told, sluice.errors.ProducerLostError), repr(told))
