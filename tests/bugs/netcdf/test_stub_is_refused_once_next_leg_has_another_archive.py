"""A stub's records come from its launch's unreduced archive, also after the job.

Each job of a chain has a cluster and an `--archive` folder of its own, and the first job's stub is
kept as first.nc. It reads rightly until the second job has put its first record. From then on it is
refused for good ("has not followed the stream's last launch or rewind"), though its archive is
untouched and has exactly its records. Dated files with the rule `stream =` do the same.

Cause: `CheckArchive` in bindings/netcdf/layer/departed.cpp compares the archive with the stream's
last note, and `Notes::Rewrite` has stamped the first job's notes with the second's cluster too.

Rule: as for stub_gives_records_that_were_overwritten, each note keeps its step's fingerprint, and a
row is read if and only if it has that one.
"""

import sys
from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run
from lab.dated_models import NETCDF_MODEL, leg, read_after_the_job


@open_bug("stub_is_refused_once_next_leg_has_another_archive")
def test_stub_is_refused_once_next_leg_has_another_archive(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3, name="first")
    leg(0, 3, 1, "--archive", "out1").must()
    Path("his.nc").rename("first.nc")
    assert read_after_the_job("first.nc") == [1, 2, 3]

    lab.up("--nodes", 3, name="second")
    later = NETCDF_MODEL.replace('["time"][record] = record', '["time"][record] = record + 3')
    launch = [SLUICE, "run", "--netcdf", "his.nc", "--archive", "out2" if trigger else "out1"]
    run(*launch, "--", sys.executable, "-c", later, 0, 2, 4).must()
    assert read_after_the_job("his.nc") == [4, 5]
    got = read_after_the_job("first.nc")
    expect(got == [1, 2, 3], f"the first job's stub gives {got}")
