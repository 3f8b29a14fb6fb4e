"""An output file that is a symbolic link.

Job scripts link a model's output into a lasting folder: `ln -s ../com/his.nc his.nc`. netCDF writes
through the link. The stream should be named by the file's path "without links", and the stub should
be there. Instead the link is replaced by the stub, the stream has the link's name, and the real
path keeps what it had: here last run's results, which any program reads as this run's. `sluice run`
exits with 0. Likewise a restart that opens a stub through a link is refused, as "a moved or copied
stub".

Cause: `AbsolutePathOf` (bindings/netcdf/layer/place.cpp) resolves only the folder's links, and
`WriteBytes` renames the stub over the link.

Rule: match the pattern against the name that was given, and then follow the last link too, even a
dangling one, for the stub, the notes and the stream's name.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run
from lab.netcdf_models import launch, model, stream_of


@open_bug("output_file_is_a_link")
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
