"""With `--keep-files`, opening a file that has been moved away gives ENOENT, and fails nothing."""

from lab import Lab, expect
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


def test_missing_kept_file_is_called_changed(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    options = (*UNREAD, "--keep-files") if trigger else UNREAD
    assert launch(MODEL.format([1, 2]), *options).must().text == "2\n"
    (lab.folder / "his.nc").rename("leg1.nc")
    ended = launch(MODEL.format([3, 4]), *options)
    assert firsts(in_stream(cluster)) == [1, 2, 3, 4]
    expect((ended.text, ended.code) == ("2\n", 0), ended)
