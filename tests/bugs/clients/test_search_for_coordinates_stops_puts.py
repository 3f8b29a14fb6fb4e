"""Looking for a Dataset's coordinates does not stop puts that need none."""

from typing import Any

import numpy as np
import xarray

import sluice
from lab import Lab, error_of, expect
from lab.models import put


def test_start_put_of_ranks_dataset_blocks(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    ocean, ice = client.writer("s", 0), client.writer("s", 1)
    arrays = [sluice.Array(name, "float64", 3, dims=("x",)) for name in ("sst", "ice")]
    cover: Any = xarray.Dataset({"ice": ("x", np.ones(3))}, {"x": [1, 2, 3]} if trigger else {})

    def run_model() -> None:
        pending = ice.start_put(0, cover, timeout=15)
        ocean.put(0, {"sst": np.ones(3)}, sluice.Declaration(arrays, participants=2))
        pending.wait()

    error = error_of(run_model)
    expect(error is None, error)


def test_step_number_from_xarray_is_refused(lab: Lab, trigger: bool) -> None:
    model = lab.up("--nodes", 3).connect().writer("s")
    number: Any = xarray.DataArray([3])[0].values
    try:
        put(model, number if trigger else int(number))
    except TypeError as error:
        expect(False, error)
