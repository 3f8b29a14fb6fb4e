"""A stub reads as its original file.

Three jobs, each with a cluster of its own, write his.nc. The first writes records 0 to 9. The
second restarts from a checkpoint, and writes 5 to 9 again with other values, which never reach the
archive: either it had only `--consumers`, or it lacked `--replace` and its cluster ended with it.
The third appends 10 and 11, and exits with 0. The real file would have the second job's 5 to 9, and
the notes beside the stub know that. Before the third job the stub is rightly refused ("has not
followed the stream's last launch"). After it, the stub gives the first job's 5 to 9, with no error.

Cause: `CheckArchive` in bindings/netcdf/layer/departed.cpp takes all of an archive's rows for the
notes' records if its cluster and attempt are those of the last note. `Notes::Rewrite` stamps every
old note with the new cluster, and a note has nothing by which to know its step's row.

Rule: a record is read from an archive only if that row is the very step that the note tells of, so
a note keeps its step's fingerprint, or a digest that the archive's log has too.
"""

import pytest

from lab import Lab, expect, open_bug
from lab.dated_models import leg, read_after_the_job

ARCHIVE = ("--archive", "out")


@open_bug("stub_gives_records_that_were_overwritten")
@pytest.mark.parametrize("readers", [("--consumers", "maps"), ARCHIVE], ids=["none", "refuses"])
def test_stub_gives_records_that_were_overwritten(
    lab: Lab, trigger: bool, readers: tuple[str, str]
) -> None:
    def job(name: str, *words: object) -> int:
        cluster = lab.up("--nodes", 3, name=name)
        code = leg(*words).code  # type: ignore[arg-type]
        cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
        return code

    assert job("first", 0, 10, 0, *ARCHIVE) == 0
    options = readers if trigger else (*ARCHIVE, "--archive-options", "--replace")
    assert job("second", 5, 10, 100, *options) == (1 if options == ARCHIVE else 0)
    assert job("third", 10, 12, 200, *ARCHIVE) == 0

    wanted = [0, 1, 2, 3, 4, 105, 106, 107, 108, 109, 210, 211]
    got = read_after_the_job("his.nc")
    assert trigger or got is not None
    expect(got in (wanted, None), f"the stub gives {got}, and the model's file has {wanted}")
