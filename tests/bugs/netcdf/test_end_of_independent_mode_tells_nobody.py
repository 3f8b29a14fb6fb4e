"""The manual says: "the ranks find out at collective calls", and a small variable can be read back.

Rank 0 appends the time in independent mode, and all call ncmpi_end_indep_data, which is collective
and by the manual of PnetCDF makes all ranks agree on the number of records. So does
ncmpi_sync_numrecs. With the real library every rank then counts the new record and reads its time.
Under Sluice rank 1 counts one record too few. If the record had been begun before, it reads 9.97e36
with NC_NOERR, and rank 0 gets NC_EIO for a variable of 8 bytes. Here the fields carry what each
rank was told, so the steps are wrong, and the launch exits with 0.

Cause: TakeOver (format/pnetcdf.cpp) settles only at a collective put or wait, a sync and the close.
It only watches `end_indep_data`, `redef` and `enddef`, and leaves `sync_numrecs` to the skeleton.

Rule: settle at every collective call at which the real library makes ranks agree.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 3; ++record) {
    compute(record);
    if (TRIGGER) {
      OK(ncmpi_begin_indep_data(file));
      if (rank == 0) OK(ncmpi_put_vara_double(file, TIME, start, count, &now));
      OK(ncmpi_end_indep_data(file));
    } else {
      OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
    }
    for (int i = 0; i < nx; ++i) u[i] = records();
    put_fields();
  }
  OK(ncmpi_close(file));
"""


@open_bug("end_of_independent_mode_tells_nobody")
def test_end_of_independent_mode_tells_nobody(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
