"""A stub does not show another run that has taken its stream's name after `sluice forget`."""

import contextlib
import json
import sys
from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.dated_models import NETCDF_MODEL

READER = "import netCDF4; print(netCDF4.Dataset('first/his.nc')['u'][:, 0].tolist())"


def launch(folder: str, stream: str, plus: int, *readers: str) -> None:
    Path(folder).mkdir()
    with contextlib.chdir(folder):
        Path("rules").write_text(f"[his.nc]\nstream = {stream}\n")
        model = [sys.executable, "-c", NETCDF_MODEL, 0, 3, plus]
        run(SLUICE, "run", "--netcdf-rules", "rules", *readers, "--", *model).must()


def test_stub_shows_namesake_after_forget(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("first", "history", 0, "--archive", "out")
    client = cluster.connect()
    for member in range(600):  # So that the stream goes dormant.
        client.close_stream(f"member-{member}")
    cluster.await_status(lambda now: all(each["name"] != "history" for each in now["streams"]), 30)
    cluster.sluice("forget").must()
    launch("second", "history" if trigger else "other", 100, "--consumers", "maps")

    read = run(SLUICE, "run", "--netcdf", "--", sys.executable, "-c", READER)
    assert trigger or read.code == 0
    got = json.loads(read.out) if read.code == 0 else None
    expect(got in ([0, 1, 2], None), f"the first run's stub gives {got}, and it wrote [0, 1, 2]")
