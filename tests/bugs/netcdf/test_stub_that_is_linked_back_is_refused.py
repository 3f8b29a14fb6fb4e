"""A model goes on in a file that its script has moved away, leaving a symbolic link."""

from pathlib import Path

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch


def test_stub_that_is_linked_back_is_refused(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2])").must()
    if trigger:
        Path("results").mkdir()
        Path("his.nc").rename("results/his.nc")
        Path("his.nc").symlink_to("results/his.nc")
    ended = launch("with reopen() as file: write(file, 2, 3)")
    expect(ended.code == 0 and firsts(in_stream(cluster)) == [1, 2, 3], ended)
