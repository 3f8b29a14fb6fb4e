"""Ways to run `sluice convert`, and to read its files."""

from pathlib import Path
from typing import Any

import netCDF4
import xarray

from lab.commands import SLUICE, Outcome, run


def convert(*options: object, folder: object = "out", to: object = "out.nc") -> Outcome:
    return run(SLUICE, "convert", folder, "--to", to, "--threads", 3, *options)


def loaded(path: Path | str = "out.nc", **options: Any) -> xarray.Dataset:
    """A complex variable is one again."""
    with xarray.open_dataset(path, engine="netcdf4", **options) as file:
        dataset: xarray.Dataset = file.load()
    for name, each in dataset.data_vars.items():
        if "complex" in each.dims:
            dataset[name] = each.isel(complex=0) + 1j * each.isel(complex=1)
    return dataset


def raw(path: Path | str, name: str) -> Any:
    """As it is stored."""
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        return file[name][...].tolist()


def cdo(*words: object) -> list[str]:
    return run("cdo", "-s", *words).must().out.decode().split()
