# import_unfences_displaced_script

**Found by** a model, testing backup and upgrade.

**How it showed.** After an import, a script went on with exit code 0, though a program had taken one of its steps.

**Cause.** An export's record was a list of the fields to copy, and the notes on displaced scripts were not on it.

**Fix.** Every field now travels unless it is listed as left out. See [what an export carries](../what-an-export-carries.md).

**Test.** tests/bugs/nodes/test_import_unfences_displaced_script.py. `PortableRecord.EachFieldTravelsOrIsLeftOut` fails for a field that
nobody has placed.

**Cost.** None.
