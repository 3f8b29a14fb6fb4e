"""Opens a store in every usual way, takes any warning for an error, and saves its raw arrays."""

import sys
import warnings

import numpy as np
import xarray
import zarr

folder, result = sys.argv[1:]
xarray.backends.list_engines()
warnings.simplefilter("error")
whole = xarray.open_zarr(folder, chunks=None).load()
xarray.testing.assert_identical(whole, xarray.open_zarr(folder, chunks=None, consolidated=False))
np.savez(result, **{name: array[...] for name, array in zarr.open(folder, mode="r").arrays()})
