"""An ADIOS2 `Write` that is refused leaves the stream that its program holds as it is."""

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
