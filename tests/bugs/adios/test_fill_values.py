"""What nobody put of an ADIOS2 variable reads as its own mark through Sluice's API."""

from typing import Any

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.adios import adios
from lab.archives import archive, opened


def model(attribute: str) -> str:
    return f"mark {attribute}; write s; begin; put t 3 0 0 2; end; close"


@pytest.mark.parametrize("parameters", [{}, {"KeepBits": 3}, {"Float32": "t"}], ids=str)
@pytest.mark.parametrize("attribute", ["_FillValue -999.9", "missing_value 1e20", "_FillValue nan"])
def test_adios2_hole_reads_as_zero(lab: Lab, attribute: str, parameters: dict[str, Any]) -> None:
    client = lab.up().connect()
    assert adios(f"trap; {model(f't/{attribute}')}", **parameters) == []
    got = client.observer("s").open(0)["t"][:]
    wanted = np.array([0, 2, float(attribute.split()[1])], got.dtype)
    expect(np.array_equal(got, wanted, equal_nan=True), got)
    assert adios("read s; all t") == ["0 2 -1", "end"], "an ADIOS2 reader's memory stays as it was"


@pytest.mark.parametrize("options", [(), ("--mean", 2)], ids=str)
@pytest.mark.parametrize("mark", ["-999", "nan"])
def test_an_archive_of_steps_whose_fill_was_zero_goes_on(
    lab: Lab, mark: str, options: tuple[Any, ...]
) -> None:
    """The plugin of 0.5.0 declared the same, with 0 for every fill value."""
    cluster = lab.up()
    assert adios(model(f"t/_FillValue {mark}"), Group="archive", FirstStep=1) == []
    client = cluster.connect()
    step = client.observer("s").open(1)
    arrays = [
        sluice.Array("t", "f8", 3, fill=0, attrs=array.attrs) if array.name == "t" else array
        for array in step.declaration.arrays
    ]
    pieces = {name: step[name][:] for name in step if name != "t"}
    client.rewind("s", 0)
    with client.writer("s") as writer:
        declaration = sluice.Declaration(arrays, consumers={"archive": 1})
        writer.put(0, pieces | {"t": np.array([0.0, 2])}, declaration)
    archive(cluster, *options).must()

    assert adios(model(f"t/_FillValue {mark}"), Group="archive", FirstStep=1) == []
    went_on = archive(cluster, *options)
    expect(went_on.code == 0, went_on)
    np.testing.assert_array_equal(opened().t, [[0, 2, np.nan]] * (1 if options else 2))
