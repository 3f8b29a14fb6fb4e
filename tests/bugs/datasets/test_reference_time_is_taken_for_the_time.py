"""Files are ordered by a record coordinate in seconds, and not by a constant date beside it."""

from lab import Lab, expect
from lab.netcdf_models import launch

MODEL = """
for number in range(2):
    with netCDF4.Dataset(f"his{{number}}.nc", "w") as file:
        file.createDimension("time", None)
        file.createVariable("time", "f8", "time").setncatts(dict(units="seconds", axis="T"))
        file.createVariable("reftime", "f8", "time").units = {units!r}
        file["time"][0] = 60 * number
        file["reftime"][0] = 5
"""


def test_reference_time_is_taken_for_the_time(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    units = "hours since 2000-01-01" if trigger else "hours"
    ended = launch(MODEL.format(units=units), rules="stream = history")
    expect(ended.code == 0, ended.err)
