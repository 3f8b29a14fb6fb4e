# copied_folder_takes_the_group

**Found by** a model, reading the code.

**How it showed.** An archive in a copy of a folder freed the original's steps.

**Cause.** A copy has the id of its original, and so looked like the same folder after a move.

**Fix.** If the old path still has that archive, a new file shows whether the two are one folder.

**Test.** `test_copied_folder_takes_the_group`.

**Cost.** A host that cannot see the old path still takes a copy for a move.
