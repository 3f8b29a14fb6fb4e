# one_mistyped_array_is_freed_unsaved

**Fixed. It lost data.**

**Found by** a model, testing the archive.

**How it shows.** With `--arrays sst,Salt`, every step was freed without its salt, and the archive failed only at the end.

**Cause.** A step was spared only if it had none of the names.

**Fix.** Steps are saved but stay held until each name has been declared in some step. They are not given up when the model waits for room, since a real model
soon does, and the whole run would then be lost as before. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** An array that is declared only in rare steps can make the model wait, unless `--trust-filters` is given. The archive says so at the first step.

**Tests.** `tests/bugs/archive/test_one_mistyped_array_is_freed_unsaved.py`.
