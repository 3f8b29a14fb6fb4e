"""A stream whose ranks take turns to append ends with its program, also after an empty turn."""

import sluice
from lab import Lab, error_of, expect
from lab.adios import adios


def test_adios2_empty_turn_leaves_stream_open(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    together = "write s; begin; @0 put a 2 0 7; @1 put a 2 1 7; end; close; split 1;"
    alone = "@1 append s;" + ("" if trigger else "@1 put b 1 0 8;") + "@1 close; barrier"
    assert adios(together + alone, 2, EndOfStream="Exit") == []

    reader = client.reader("s", "adios2", timeout=10)
    error = error_of(lambda: list(map(sluice.Step.release, reader)))
    expect(error is None, f"the model has ended, and its reader gets {error!r}")
