"""With `--keep-files`, a model tries to open its file, and creates it if there is none.

The job script has moved the last leg's file away. `nc_open` should give ENOENT, as it does without
`--keep-files`. It gives NC_EIO, "replaced or changed outside Sluice". If the model goes on and
creates the file, all its records are saved, but the launch still exits with 1, and leaves the
stream open.

Cause: `Place::Of` (bindings/netcdf/layer/place.cpp) finds the stub in `.sluice-netcdf` without
asking whether the file exists, and `Place::ReopenKeptFile` then fails the launch.

Rule: a stub beside no file is no stub.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import UNREAD, firsts, in_stream, launch

MODEL = """
import ctypes, ctypes.util
library = ctypes.CDLL(None)
ctypes.CDLL(ctypes.util.find_library("netcdf"), ctypes.RTLD_GLOBAL)
NC_WRITE = 1
status = library.nc_open(b"his.nc", NC_WRITE, ctypes.byref(ctypes.c_int()))
print(status)
assert status != 0
leg({})
"""


@open_bug("missing_kept_file_is_called_changed")
def test_missing_kept_file_is_called_changed(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    options = (*UNREAD, "--keep-files") if trigger else UNREAD
    assert launch(MODEL.format([1, 2]), *options).must().text == "2\n"
    (lab.folder / "his.nc").rename("leg1.nc")
    ended = launch(MODEL.format([3, 4]), *options)
    assert firsts(in_stream(cluster)) == [1, 2, 3, 4]
    expect((ended.text, ended.code) == ("2\n", 0), ended)
