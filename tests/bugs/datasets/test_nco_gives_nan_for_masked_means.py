"""NCO leaves out what is missing in a mean, though it cannot find a NaN."""

from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.netcdf_files import convert, raw

FILE = """netcdf his {
dimensions: time = UNLIMITED; x = 4;
variables:
  double time(time); time:units = "days since 2001-01-01";
  float sst(time, x); sst:_FillValue = 1e20f;
data:
  time = 1, 2; sst = _, 2, 3, 4, _, 2, 3, 4;
}"""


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
