"""A launch with `--keep-files` does not take another launch's kept file for an escape."""

from pathlib import Path

from lab import Lab, expect, wait_until
from lab.netcdf_models import UNREAD, command_of, firsts, in_stream, launch, stream_of

FIRST = """
import time
leg([1, 2], "his_a.nc")
open("a is written", "w").close()
while not os.path.exists("b is written"):
    time.sleep(0.05)
"""


def test_kept_files_of_two_launches(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    options = (*UNREAD, "--keep-files") if trigger else UNREAD
    first = lab.spawn(*command_of(FIRST, *options))
    wait_until(Path("a is written").exists, "the first member")
    launch("leg([1, 2], 'his_b.nc')", *options).must()
    Path("b is written").touch()
    code = first.wait()
    assert firsts(in_stream(cluster, stream=stream_of("his_a.nc"))) == [1, 2]
    expect(code == 0, f"every record of the first launch is saved, but it gave {code}")
