# adios2_nine_axes_abort_the_model

**Found by** a model, testing the limits.

**How it showed.** A `Put` of nine axes aborted the program with a broken invariant.

**Cause.** The plugin copies a block long before the declaration is checked.

**Fix.** `Put` throws first, and names the limit.

**Test.** `test_adios2_nine_axes_abort_the_model`.
