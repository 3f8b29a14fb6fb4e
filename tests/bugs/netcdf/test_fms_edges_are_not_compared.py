"""Two FMS tiles with different values on the edge that they share fail their launch."""

from lab import Lab, expect
from lab.netcdf_legs import in_stream, launch

TILES = """
def fms(number):
    with netCDF4.Dataset(f"his.nc.{{number:04}}", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.NumFilesInSet = 2
        file.createDimension("time", None)
        file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
        for name, more in ("xh", 0), ("xq", 1):
            file.createDimension(name, 4 + more)
            axis = file.createVariable(name, "f8", name)
            axis.axis = "X"
            axis.domain_decomposition = [1, 8 + more, 4 * number + 1, 4 * number + 4 + more]
        file.createVariable("u", "f4", ("time", "xq"))
        file["xh"][:], file["xq"][:] = np.arange(4) + 4 * number, np.arange(5) + 4 * number
        file["time"][0] = {time}
        file["u"][0] = {values}[number]
sys.exit(any([os.waitpid(start(lambda: fms(number)), 0)[1] for number in {order}]))
"""


def test_fms_edges_are_not_compared(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    for time, order in enumerate([[0, 1], [1, 0]]):
        if launch(TILES.format(time=time, order=order, values=[1, 1 + trigger])).code != 0:
            assert trigger
            return
    first, second = in_stream(cluster)
    expect((first == second).all(), f"the same files gave {first} and {second}, with exit code 0")
