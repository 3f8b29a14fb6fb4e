"""Saves what this interpreter's xarray makes of each given store, as STORE.npz."""

import sys
import warnings
from typing import Any

import numpy as np
import xarray

warnings.simplefilter("ignore")
for folder in sys.argv[1:]:
    store = xarray.open_zarr(folder, chunks=None, consolidated=False)  # type: ignore[no-untyped-call]
    decoded: dict[str, Any] = {str(name): store[name].values for name in store.variables}
    np.savez(f"{folder}.npz", **decoded)
