# groups_that_take_turns_keep_old_notes

**Found by** a model that tested 0.6.0.

**How it showed.** At its second turn a group's first rank had another length than the others, or was refused its dated file.

**Cause.** Only the ranks above 0 read the notes again.

**Fix.** As for [workers_take_turns_at_a_file](workers_take_turns_at_a_file.md). See [the design](../netcdf-notes.md#the-notes).

**Test.** [test_groups_that_take_turns_keep_old_notes.py](../../tests/bugs/netcdf/test_groups_that_take_turns_keep_old_notes.py).

**Cost.** None.
