"""Asks CDO, NCO and xarray the same questions of each file, and prints their answers as JSON."""

import json
import subprocess
import sys
import warnings
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray

OF_CDO = [["infon"], ["griddes"], ["infon", "-monmean"]]
OF_NCO = [["ncwa"], ["ncra"]]


def is_sluices(attrs: dict[str, Any]) -> bool:
    return attrs.get("long_name") == "step"


def contents(path: str) -> dict[str, Any]:
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        return {
            name: [
                each.dimensions,
                str(each.dtype),
                repr(each[...].tolist()),
                {key: repr(value) for key, value in vars(each).items()},
            ]
            for name, each in file.variables.items()
            if not is_sluices(vars(each))
        }


def decoded(path: str) -> dict[str, Any]:
    try:
        with xarray.open_dataset(path, engine="netcdf4") as file:
            return {
                str(name): [str(each.dtype), repr(np.ravel(each).tolist()), name in file.coords]
                for name, each in file.variables.items()
                if not is_sluices(each.attrs)
            }
    except ValueError as error:  # Its older releases take no variable that is named like an axis.
        return {"refused": type(error).__name__}


def answers(path: str) -> dict[str, Any]:
    got: dict[str, Any] = {"netCDF": contents(path), "xarray": decoded(path)}
    for words in OF_CDO:
        ran = subprocess.run(["cdo", "-s", *words, path], capture_output=True, check=False)
        got[" ".join(["cdo", *words])] = ran.stdout.decode() if ran.returncode == 0 else None
    for words in OF_NCO:
        ran = subprocess.run([*words, "-O", path, "result.nc"], capture_output=True, check=False)
        got[" ".join(words)] = contents("result.nc") if ran.returncode == 0 else None
        Path("result.nc").unlink(missing_ok=True)
    return got


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    print(json.dumps([answers(path) for path in sys.argv[1:]]))
