"""The manual says: "the ranks find out at collective calls what is complete".

netCDF makes a compressed variable collective by itself. Rank 0 appends the time in such a call, in
which the others take part with a count of 0, and all then write their fields to the last record, as
nc_inq_dimlen gives it. The real file has 3 whole records. Under Sluice rank 1 never hears of the
new record, so its parts of all three overwrite each other in record 0: step 0 has values of record
2, the others have holes, and the launch exits with 0.

The same happens with nc_create_par in a classic format, where netCDF uses PnetCDF and the access is
the whole file's, set with NC_GLOBAL. There the reverse hangs: after nc_var_par_access(file,
NC_GLOBAL, NC_INDEPENDENT), the layer still settles in a put of one rank to a variable that had been
named as collective. Both were seen with netCDF 4.10.0 and PnetCDF 1.14.1.

Cause: ChooseAccess and PutSlab (format/format.cpp) keep a set of their own of the variables that
the program has named, which is not the real library's mode. `put_varm` never settles either.

Rule: take from the real library whether a call is collective, and follow each of its rules for
that.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import NETCDF4, build, launch, on, plainly, real_records, steps

BODY = r"""
  define();
  for (int id = TIME; id <= V; ++id) OK(nc_def_var_deflate(file, id, 1, 1, 1));
  OK(nc_enddef(file));
  if (!TRIGGER) be_collective();
  OK(nc_put_vara_float(file, DEPTH, &x0, &nx, depth + x0));
  for (int record = 0; record < 3; ++record) {
    const size_t times = rank == 0 ? 1 : 0;
    compute(record);
    OK(nc_put_vara_double(file, TIME, start, &times, &now));
    const size_t known = records();
    start[0] = known > 0 ? known - 1 : 0;
    put_fields();
  }
  OK(nc_close(file));
"""


@open_bug("collective_by_default_is_not_settled")
def test_collective_by_default_is_not_settled(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger, frame=NETCDF4))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
