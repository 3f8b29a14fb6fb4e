"""Every complete record is saved when the sync returns, and a first record may wait only "for
the second, or for a sync".

A model writes record 0 whole, defines another variable, writes record 1 whole with that one too,
and syncs. The sync gives NC_EIO: "record 1 is complete, but cannot be saved yet, since record 0
lacks some of w", and so would every later one. If the variable comes after record 1, all is well.

Cause: File::MayGrow (layer/file.cpp) holds back the first record of every shared file, and
File::Refresh then adds the new variable to it, so that it is no longer whole.

Rule: a record that has been whole is complete when a later one begins, with the variables it had.
"""

from lab import Lab, expect, open_bug
from lab.parallel_models import build, launch, on, plainly, real_records, steps

BODY = r"""
  int w = -1;
  create();
  for (int record = 0; record < 4; ++record) {
    if (record == (TRIGGER ? 1 : 2)) {
      OK(ncmpi_redef(file));
      OK(ncmpi_def_var(file, "w", NC_FLOAT, 2, dims, &w));
      OK(ncmpi_enddef(file));
    }
    put_record(record);
    if (w >= 0) OK(ncmpi_put_vara_float_all(file, w, start, count, u));
    if (record > 0) OK(ncmpi_sync(file));
  }
  OK(ncmpi_close(file));
"""


@open_bug("variable_added_after_first_shared_record")
def test_variable_added_after_first_shared_record(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster)[2:] == real_records()[2:], steps(cluster))
