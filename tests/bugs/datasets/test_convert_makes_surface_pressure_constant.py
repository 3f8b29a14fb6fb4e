"""A field that a formula names keeps its time axis, even in an archive of one row."""

from pathlib import Path

from lab import SLUICE, Lab, expect, run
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
