"""A fill value does not make `to_xarray` unpack an array in a narrower type."""

import pytest

from lab import ROOT, Lab, expect, run

PROGRAM = """
import sys, numpy as np, sluice, xarray
client = sluice.connect()
cases = [("float16", -999, {"add_offset": 273.15}, 0.2),
         ("float16", -999, {"scale_factor": 1000.0}, 100),
         ("int32", 0, {"scale_factor": np.float32(1), "add_offset": np.float32(0)}, 123456789)]
for number, (dtype, fill, attrs, value) in enumerate(cases):
    values, fill = np.array([value], dtype), fill if sys.argv[1] == "True" else None
    array = sluice.Array("t", dtype, 1, fill=fill, attrs=attrs)
    with client.writer(f"s{number}") as model:
        model.put(0, {"t": values}, sluice.Declaration([array], consumers={"g": 1}))
    got = client.reader(f"s{number}", "g").next().to_xarray()["t"].item()
    marks = {"_FillValue": values.dtype.type(fill)} if fill else {}
    wanted = xarray.decode_cf(xarray.Dataset({"t": ("x", values, attrs | marks)}))["t"].item()
    if got != wanted:
        print(f"{dtype}: {got} for {wanted};", end=" ")
"""


def test_fill_value_makes_xarray_round(lab: Lab, trigger: bool) -> None:
    python = ROOT / "build/deps/torch/bin/python"
    if not python.exists():
        pytest.skip("there is no Python with a current xarray")
    lab.up()
    wrong = run(python, "-c", PROGRAM, trigger).must().text
    expect(not wrong, f"to_xarray gave {wrong}")
