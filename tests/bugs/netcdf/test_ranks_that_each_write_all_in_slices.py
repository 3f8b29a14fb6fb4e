"""The manual says: "two ranks may write the same element of it only if each writes it whole".

Both ranks write all of each field, with the same values, in two calls of a half each, as PIO does
for a level at a time over parallel netCDF-4. After the first halves the counts add up to the size
of the field, so record 1 leaves half written, the third call gets NC_EIO ("was complete and has
left"), and the launch fails. With three ranks the first half is refused as an overlap.

Cause: Shares::Tally (layer/shares.cpp) takes a sum of counts that reaches the size of the variable
for a whole variable, and KeepOneCopy judges overlaps before the ranks have finished.

Rule: a variable is whole when the union of the writes covers it; judge overlaps only then, or when
the record has to leave. Or have the page say "whole, in one call".
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  create();
  for (int record = 0; record < 3; ++record) {
    const int slices = TRIGGER ? 2 : 1;
    compute(record);
    OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
    for (int slice = 0; slice < slices; ++slice) {
      count[1] = N / slices, start[1] = slice * count[1];
      put_fields();
    }
  }
  OK(ncmpi_close(file));
"""


@open_bug("ranks_that_each_write_all_in_slices")
def test_ranks_that_each_write_all_in_slices(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), f"{steps(cluster)} for {real_records()}")
