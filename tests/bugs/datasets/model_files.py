"""Draws netCDF files as models and xarray write them. As a program, it writes those of some seeds.

python model_files.py FIRST END
"""

import random
import sys
from dataclasses import dataclass, field
from typing import Any

import netCDF4
import numpy as np

FORMATS = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF4_CLASSIC", "NETCDF4"]
CALENDARS = ["standard", "proleptic_gregorian", "noleap", "360_day", "julian", "all_leap"]


@dataclass
class Variable:
    dtype: str
    dims: tuple[str, ...]
    values: Any  # None if it is never written.
    attrs: dict[str, Any] = field(default_factory=dict)


class Drawn:
    """Its form is `records`, `whole` with no unlimited dimension, or `each` time in such a file."""

    def __init__(self, seed: int) -> None:
        self.draw, self.noise = random.Random(seed), np.random.default_rng(seed)
        self.form = self.draw.choice(["records", "records", "whole", "whole", "each"])
        self.format = self.draw.choice(FORMATS)
        self.time = self.draw.choice(["time", "time", "Time", "ocean_time", "step"])
        times = self.draw.randint(2 if self.form == "each" else 1, 4)
        self.dims = {self.time: times, "nv": 2}
        self.variables: dict[str, Variable] = {}
        self.coordinates: list[str] = []
        self.of_fields: dict[str, Any] = {}
        self.add_time()
        levels, grid = self.add_levels(), self.add_grid()
        self.add_others(levels, grid)
        for number in range(self.draw.randint(1, 3)):
            self.add_field(f"v{number}", (self.time, *(levels if self.chance() else ()), *grid))

    def chance(self, share: float = 0.5) -> bool:
        return self.draw.random() < share

    def add(self, name: str, dtype: str, dims: tuple[str, ...], values: Any, **attrs: Any) -> None:
        if isinstance(values, range):
            values = self.noise.integers(values.start, values.stop, [self.dims[d] for d in dims])
        self.variables[name] = Variable(dtype, dims, values, attrs)

    def add_coordinate(self, name: str, values: Any, **attrs: Any) -> None:
        self.dims[name] = len(values)
        self.add(name, "f8", (name,), values, **attrs)
        if self.chance(0.2):
            self.variables[name].attrs["_FillValue"] = np.nan  # As xarray does.
        if self.chance(0.4):
            self.variables[name].attrs["bounds"] = f"{name}_bnds"
            self.add(f"{name}_bnds", "f8", (name, "nv"), np.add.outer(values, [-0.25, 0.25]))

    def add_time(self) -> None:
        days = 20.5 + 12 * np.arange(self.dims[self.time])
        calendar = self.draw.choice(CALENDARS)
        if self.chance(0.1):
            digits = 20010100 + days // 28 * 100 + days % 28
            self.add(self.time, "f8", (self.time,), digits, units="day as %Y%m%d.%f")
        else:
            self.add_coordinate(self.time, days, units="days since 2001-01-01", calendar=calendar)
        if self.chance(0.2) and self.form != "each":
            self.add("start", "f8", (), 7, units="days since 2001-01-01", calendar=calendar)

    def add_levels(self) -> tuple[str, ...]:
        if self.chance(0.3):
            return ()
        name = self.draw.choice(["lev", "z", "plev"])
        pressures = [85000.0, 50000.0, 20000.0][: self.draw.randint(1, 3)]
        self.add_coordinate(name, pressures, units="Pa", axis="Z", positive="down")
        return (name,)

    def add_grid(self) -> tuple[str, ...]:
        kind = self.draw.choice(["regular", "rotated", "curved", "cells"])
        north, east = [0.0, 20.0, 40.0][: self.draw.randint(1, 3)], [10.0, 20.0]
        if kind == "regular":
            self.add_coordinate("lat", north, units="degrees_north")
            self.add_coordinate("lon", east, units="degrees_east")
            return "lat", "lon"
        if kind == "rotated":
            self.add_coordinate("rlat", north, units="degrees", standard_name="grid_latitude")
            self.add_coordinate("rlon", east, units="degrees", standard_name="grid_longitude")
            pole = {"grid_north_pole_latitude": 40.0, "grid_north_pole_longitude": -170.0}
            dtype = self.draw.choice(["i4", "i1", "S1", "f8"])
            self.add("crs", dtype, (), None, grid_mapping_name="rotated_latitude_longitude", **pole)
            self.of_fields["grid_mapping"] = "crs"
            return "rlat", "rlon"
        self.dims |= {"y": 2, "x": 3} if kind == "curved" else {"cell": 5}
        grid = ("y", "x") if kind == "curved" else ("cell",)
        # CDO reads uninitialised memory for cells that move.
        moving = (self.time,) if self.chance(0.4) and kind == "curved" else ()
        for name, units in ("lon", "degrees_east"), ("lat", "degrees_north"):
            self.add(name, "f4", moving + grid, range(80), units=units)
            if moving and self.chance():  # As with WRF, which repeats its grid.
                self.variables[name].values[:] = self.variables[name].values[0]
            self.coordinates.append(name)
        return grid

    def add_others(self, levels: tuple[str, ...], grid: tuple[str, ...]) -> None:
        if self.chance(0.3) and not levels:
            self.add("height", "f8", (), 2, units="m", axis="Z", positive="up")
            self.coordinates.append("height")
        if self.chance(0.2) and self.time != "step":
            self.add("step", "f8", (self.time,), range(99), standard_name="forecast_period")
            self.coordinates.append("step")
        if self.chance(0.3):
            moving = (self.time,) if self.chance() else ()
            self.add("size", "f4", moving + grid, range(1, 9), units="m2")
            self.of_fields["cell_measures"] = "area: size"
        if self.chance(0.3) and self.form != "each":
            self.add("land", self.draw.choice(["i1", "i4", "f4"]), grid, range(2))
        if self.chance(0.3) and levels:
            self.add("PS", "f4", (self.time, *grid), range(90000, 99999), units="Pa")
            self.add("hyb", "f8", levels, range(9))
            self.variables[levels[0]].attrs["formula_terms"] = "sigma: hyb ps: PS"
        if self.chance(0.2):
            self.dims["letters"] = 3
            shape = (self.dims[self.time], 3)
            self.add("label", "S1", (self.time, "letters"), self.noise.choice([b"a", b"b"], shape))
        if self.chance(0.2):
            self.add("unused", self.draw.choice(["f4", "i2", "i1"]), (self.time, *grid), None)
        if self.chance(0.15) and grid[-1] not in self.variables:
            self.add(grid[-1], "f4", (self.time, *grid), range(99))

    def add_field(self, name: str, dims: tuple[str, ...]) -> None:
        dtype = self.draw.choice(["f4", "f4", "f8", "i4", "i2", "i1"])
        self.add(name, dtype, dims, range(100), units="K", **self.of_fields)
        variable, number = self.variables[name], np.dtype(dtype).type
        variable.values = variable.values.astype(dtype)
        attrs = variable.attrs
        if self.coordinates:
            attrs["coordinates"] = " ".join(self.coordinates)
        marks = [1e20, -999, np.nan] if dtype[0] == "f" else [-99, -1]
        for key in self.draw.sample(["_FillValue", "missing_value"], self.draw.randint(0, 2)):
            attrs[key] = number(self.draw.choice(marks))
            variable.values[self.noise.random(variable.values.shape) < 0.2] = attrs[key]
        if self.chance(0.15):
            variable.values.flat[0] = netCDF4.default_fillvals[dtype]
        if self.chance(0.2):
            attrs["valid_range"] = np.array([0, 80], dtype)
        if dtype[0] == "i" and self.chance(0.4):
            attrs |= {"scale_factor": np.float32(0.5), "add_offset": np.float32(200)}
        if dtype in ("i1", "i2") and self.chance(0.2):
            attrs["_Unsigned"] = "true"

    def write(self, path: str, times: slice = slice(None)) -> None:
        """All the times of the form `each` make the file that their concatenation should."""
        count = len(range(self.dims[self.time])[times])
        has_records = self.form == "records" or (self.form == "each" and times == slice(None))
        with netCDF4.Dataset(path, "w", format=self.format) as file:
            file.title = "drawn"
            for name, length in (self.dims | {self.time: None if has_records else count}).items():
                if any(name in each.dims for each in self.variables.values()):
                    file.createDimension(name, length)
            for name, each in self.variables.items():
                attrs = dict(each.attrs)
                fill = attrs.pop("_FillValue", None)
                file.createVariable(name, each.dtype, each.dims, fill_value=fill).setncatts(attrs)
            file.set_auto_maskandscale(False)
            written = {n: each for n, each in self.variables.items() if each.values is not None}
            for name, each in written.items():
                if self.time not in each.dims:
                    file[name][...] = each.values
            for record in range(count):
                for name, each in written.items():
                    if self.time in each.dims:
                        file[name][record] = each.values[times][record]


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        drawn = Drawn(seed)
        if drawn.form != "each":
            drawn.write(f"his{seed}_0.nc")
        for time in range(drawn.dims[drawn.time] if drawn.form == "each" else 0):
            drawn.write(f"his{seed}_{time}.nc", slice(time, time + 1))
