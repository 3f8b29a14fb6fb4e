"""NCO reads an archive and its converted file (docs/netcdf-tools.md), and what is missing in the
model's field is missing in its mean (docs/archive.md).

A sea temperature has land, with the `_FillValue` 1e20. The archive keeps its monthly mean.

Right: `ncwa` gives the sea's mean, 3, as it does after `cdo monmean` or `ncra`, which keep the
model's mark. It exits with 0 and gives NaN, for the folder and for the converted file, and also for
the least, the greatest and the total. NCO finds missing values by comparing, so it cannot find a
NaN.

Cause: `FitAttributes` in src/archive/series/reduced_attributes.cpp drops a mean's `_FillValue` and
`missing_value`, so `NetcdfForm::NetcdfForm` in src/dataset/netcdf_form.cpp shows the store's NaN as
the `_FillValue`. Minima and maxima keep the model's mark.
"""

from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run
from lab.netcdf_files import convert, raw

FILE = """netcdf his {
dimensions: time = UNLIMITED; x = 4;
variables:
  double time(time); time:units = "days since 2001-01-01";
  float sst(time, x); sst:_FillValue = 1e20f;
data:
  time = 1, 2; sst = _, 2, 3, 4, _, 2, 3, 4;
}"""


@open_bug("nco_gives_nan_for_masked_means")
def test_nco_gives_nan_for_masked_means(lab: Lab, trigger: bool) -> None:
    lab.up()
    Path("model.cdl").write_text(FILE)
    archive = ["--archive", "out", *(["--archive-options", "--mean month"] if trigger else [])]
    model = ["ncgen", "-o", "his.nc", "model.cdl"]
    run(SLUICE, "run", "--netcdf", "his.nc", *archive, "--", *model).must()
    convert(folder="out/his.zarr").must()

    average = ["ncwa", "-a", "x", "-v", "sst"]
    run(*average, "out.nc", "of_file.nc").must()
    run(SLUICE, "run", "--netcdf", "--", *average, "out/his.zarr", "of_folder.nc").must()

    means = [raw(path, "sst")[0] for path in ("of_file.nc", "of_folder.nc")]
    expect(means == [3, 3], f"the sea's mean, in the file and in the folder, is {means}")
