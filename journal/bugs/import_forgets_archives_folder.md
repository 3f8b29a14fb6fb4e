# import_forgets_archives_folder

**Found by** a model, testing backup and upgrade.

**How it showed.** After an import, an archive with a mistyped folder took the group without `--take-over`, and released steps that the
right folder then lacked for good.

**Cause.** An export's record was a list of the fields to copy, and the archives' claims were not on it.

**Fix.** Every field now travels unless it is listed as left out. See [what an export carries](../what-an-export-carries.md).

**Test.** tests/bugs/nodes/test_import_forgets_archives_folder.py. `PortableRecord.EachFieldTravelsOrIsLeftOut` fails for a field that
nobody has placed.

**Cost.** None.
