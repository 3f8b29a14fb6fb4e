"""A stub reads as its original file.

A run with the rule `stream = history` ends, and its archive has all its records. Many streams later
the operator runs `sluice forget`, and another run, in another folder, uses the name again in the
same cluster. The first run's stub then gives the second run's values, with no error, though its own
archive is whole. In another cluster such a namesake is noticed.

Cause: `Notes::HaveNamesake` in bindings/netcdf/layer/notes.cpp takes any stream of the notes' own
cluster for theirs, since a note lacks the stream's life. In `Departed::Of`, the join then finds
that archive and stream "differ in step 0", and the layer falls back on the live steps alone.

Rule: as for stub_gives_records_that_were_overwritten, each note keeps its step's fingerprint, and a
step or a row is read only if it has that one.
"""

import contextlib
import json
import sys
from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run
from lab.dated_models import NETCDF_MODEL

READER = "import netCDF4; print(netCDF4.Dataset('first/his.nc')['u'][:, 0].tolist())"


def launch(folder: str, stream: str, plus: int, *readers: str) -> None:
    Path(folder).mkdir()
    with contextlib.chdir(folder):
        Path("rules").write_text(f"[his.nc]\nstream = {stream}\n")
        model = [sys.executable, "-c", NETCDF_MODEL, 0, 3, plus]
        run(SLUICE, "run", "--netcdf-rules", "rules", *readers, "--", *model).must()


@open_bug("stub_shows_namesake_after_forget")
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
