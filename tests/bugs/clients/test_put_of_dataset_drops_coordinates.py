"""A put of an `xarray.Dataset` is acknowledged and sealed without the dataset's coordinates.

Trigger: a filter hands on what `to_xarray` gave it, with the step's own declaration. The manual
says that anything but a list, a tuple or a dict raises TypeError, but a Dataset passes. The
declared coordinates become holes, which read as NaN if they have a fill value, and otherwise fail
every `to_xarray`. The step is sealed by then.
Cause: `require_list` in bindings/python/sluice/_model.py and :55. A Dataset is a Mapping, whose
`items` leave out coordinates, although `name in dataset` and `dataset[name]` have them.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug("put_of_dataset_drops_coordinates")
def test_put_of_dataset_drops_coordinates(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array(name, "float64", 3, dims="lat", fill=np.nan) for name in ("sst", "lat")]
    layout = sluice.Declaration(arrays, consumers={"g": 1})
    with client.writer("raw") as model:
        model.put(0, {"sst": [280.0, 290.0, 300.0], "lat": [60.0, 30.0, 0.0]}, layout)

    step = client.reader("raw", "g").next()
    celsius = step.to_xarray() - 273
    pieces = celsius if trigger else {name: celsius[name] for name in step}
    try:
        with client.writer("celsius") as writer:
            writer.put(0, pieces, step.declaration)
    except (TypeError, sluice.errors.InvalidArgumentError):
        assert trigger
        return
    got = client.reader("celsius", "g").next()["lat"][:].tolist()
    expect(got == [60, 30, 0], f"the dataset had the latitudes [60, 30, 0], and readers get {got}")
