# untaken_step_vouches_for_arrays

**Fixed. It lost data.**

**Found by** a model, testing the [archive's new rules](../archive-rows-that-stand.md).

**How it shows.** With `--arrays daily --every 4`, and that array only in steps 3, 7 and 11, every step was freed and nothing saved.

**Cause.** Each filter was tried by itself.

**Fix.** A name counts only in a step that `--every` takes, and all steps are held until both have matched.

**The price.** None.

**Tests.** `tests/bugs/archive/test_untaken_step_vouches_for_arrays.py`.
