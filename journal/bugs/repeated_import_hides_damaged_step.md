# repeated_import_hides_damaged_step

**Found by** a model, testing the fixes to import.

**How it showed.** With `--skip-gaps`, an import met a damaged chunk, aborted that step and exited with 6. Its other parts exited with 1. A repeat
exited with 0, with or without parts, so a script could take the folder for imported.

**Cause.** They saw only that the step was aborted, and took that for an operator's wish.

**Fix.** A step that is both aborted and one of the stream's gaps was aborted by an import. Every part and every repeat names it, and exits with 6.

**Test.** `test_repeated_import_hides_damaged_step`.

**Cost.** None.
