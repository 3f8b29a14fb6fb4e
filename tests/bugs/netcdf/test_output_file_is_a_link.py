"""An output file that is a symbolic link is written through, as netCDF does.

The stub is where the link leads, and that path names the stream.
"""

from pathlib import Path

from lab import Lab, expect, run
from lab.netcdf_models import launch, model, stream_of


def test_output_file_is_a_link(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    Path("com").mkdir()
    run(*model("leg([100, 200], 'com/his.nc')"), quiet=True).must()  # An earlier run's results.
    Path("his.nc").symlink_to("com/his.nc")
    launch(f"leg([1, 2], {'his.nc' if trigger else 'com/his.nc'!r})", pattern="his.nc")
    streams = [stream["name"] for stream in cluster.status()["streams"]]
    look = model("print(netCDF4.Dataset('com/his.nc')['time'][:].tolist())")
    times = cluster.sluice("run", "--netcdf", "--", *look, quiet=True).must().text.strip()
    expect(
        (streams, times) == ([stream_of("com/his.nc")], "[1.0, 2.0]"),
        f"the stream is {streams}, and com/his.nc has the times {times}",
    )
