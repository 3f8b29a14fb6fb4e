"""A record whose variables are written whole is saved when the sync returns.

ncmpi_fill_var_rec writes a whole variable of a record, and is how a program of PnetCDF writes a
field with land: it fills, and then puts the rest. Two records are written so, each is synced with
NC_NOERR, and the model then aborts. The real file has both. The stream has neither, nothing was
said at the syncs, and the launch says that only "what came after its last sync may be missing". The
rule `complete = sync` avoids it, but the page offers that for values that "are never written".

Cause: File::Fill (layer/file_shared.cpp) only begins the record, so File::IsWhole never holds.

Rule: a variable that was filled counts as whole at a sync, or when a later record begins.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 2; ++record) {
    OK(ncmpi_fill_var_rec(file, U, record));
    compute(record);
    OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
    OK(ncmpi_put_vara_float_all(file, V, start, count, v));
    count[1] -= TRIGGER ? 5 : 0;
    OK(ncmpi_put_vara_float_all(file, U, start, count, u));
    OK(ncmpi_sync(file));
  }
  MPI_Barrier(comm);
  MPI_Abort(comm, 5);
"""


@open_bug("sync_passes_over_filled_records")
def test_sync_passes_over_filled_records(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    assert plainly(script).code == 5
    assert len(real_records()) == 2
    assert launch(script).code == 5
    expect(steps(cluster) == real_records(), steps(cluster))
