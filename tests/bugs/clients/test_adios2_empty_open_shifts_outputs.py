"""A program that makes an empty stream and then appends has its outputs numbered from 0."""

import numpy as np

from lab import Lab, expect
from lab.adios import adios
from lab.archives import archive, opened


def test_adios2_empty_open_shifts_outputs(lab: Lab, trigger: bool) -> None:
    def model(*outputs: int) -> str:
        calls = "attribute seed 42; " if trigger else ""
        calls += "write grid; put t 1 0 0; close; write s; close; "
        return calls + "".join(f"append s; begin; put t 1 0 {n}; end; close; " for n in outputs)

    cluster = lab.up()
    assert adios(model(0, 1, 2, 3) + "crash", Group="archive") == ["failed"]
    assert adios(model(3, 4), Group="archive", FirstStep=3) == []
    archive(cluster).must()
    saved = [value for value in opened().t.values.ravel() if not np.isnan(value)]
    expect(saved == [0, 1, 2, 3, 4], f"the store has the outputs {saved}")
