# import_forgets_that_group_left

**Found by** a model, testing backup and upgrade.

**How it showed.** After an import, the reader of a group that had unsubscribed got `not_yet` for ever, in place of `aborted`.

**Cause.** An export's record was a list of the fields to copy, and the groups that had left were not on it.

**Fix.** Every field now travels unless it is listed as left out. See [what an export carries](../what-an-export-carries.md).

**Test.** tests/bugs/nodes/test_import_forgets_that_group_left.py. `PortableRecord.EachFieldTravelsOrIsLeftOut` fails for a field that
nobody has placed.

**Cost.** None.
