"""`sluice convert` keeps the time axis of a field (docs/archive.md, "As netCDF files").

A model on an unstructured grid writes one file a month, each with one record, as CAM-SE and EAM do.
Its levels name `PS(time, ncol)` in their `formula_terms`.

Right: `ncrcat` of the two converted files has the pressures 100000 and 101000, as with the real
files. But each converted file has `PS(ncol)`, so `ncrcat` and `ncra` silently give the first
month's pressure to every month, and all pressure levels that are worked out from it are wrong. The
same befalls any archive of one row, such as a job's only mean, and other fields that an attribute
names, such as a `volcello(time, z, y, x)` in `cell_measures`.

Cause: in src/convert/layout.cpp, `Planner::OnlyRowOf` finds an array "the same in all rows" when
there is only one. `Planner::IsTerm` spares a formula's term only if it has two axes or more, and
`Planner::MayBeGrid` spares no cell measure.
"""

from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run
from lab.netcdf_files import convert, raw

MONTH = """netcdf his {{
dimensions: time = UNLIMITED; lev = 2; ncol = 3;
variables:
  double time(time); time:units = "days since 2001-01-01";
  double lev(lev); lev:standard_name = "atmosphere_hybrid_sigma_pressure_coordinate"; {terms}
  double hyam(lev), hybm(lev), P0;
  float PS(time, ncol), T(time, lev, ncol);
data:
  time = {day}; lev = 500, 1000; hyam = 0, 0; hybm = 0.5, 1; P0 = 100000;
  PS = {ps}, {ps}, {ps}; T = 250, 250, 250, 280, 280, 280;
}}"""


@open_bug("convert_makes_surface_pressure_constant")
def test_convert_makes_surface_pressure_constant(lab: Lab, trigger: bool) -> None:
    lab.up()
    terms = 'lev:formula_terms = "a: hyam b: hybm p0: P0 ps: PS";' if trigger else ""
    for month, day, ps in [("jan", 15, 100000), ("feb", 45, 101000)]:
        Path("model.cdl").write_text(MONTH.format(terms=terms, day=day, ps=ps))
        model = ["ncgen", "-o", f"his_{month}.nc", "model.cdl"]
        run(SLUICE, "run", "--netcdf", "his_*.nc", "--archive", "out", "--", *model).must()
        convert(folder=f"out/his_{month}.zarr", to=f"{month}.nc").must()

    run("ncrcat", "jan.nc", "feb.nc", "both.nc").must()

    assert raw("both.nc", "time") == [15, 45]
    pressures = raw("both.nc", "PS")
    expect(pressures == [[100000] * 3, [101000] * 3], f"the two months have the PS {pressures}")
