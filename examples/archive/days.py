"""Prints each day's temperatures at the equator, from the archive in FOLDER."""

import sys

import xarray

equator = xarray.open_zarr(sys.argv[1]).sel(lat=0).isel(lon=0).load()
for time in equator.time:
    day = equator.sel(time=time)
    print(
        f"{day.time.dt.date.item()}: {day.step_count.item()} hours, mean {day.sst.item():.2f},"
        f" from {day.sst_min.item():.2f} to {day.sst_max.item():.2f}"
    )
