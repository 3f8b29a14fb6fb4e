# buffered_repeat_with_fixed_arrays_conflicts

**Found by** a model, testing 0.6.0.

**How it showed.** A restarted rank's buffered put of fixed and other arrays got `conflict`.

**Cause.** Its packed copy could not be parted.

**Fix.** Contents note which piece each part is of, so a new cut reads those from the copy. [Fixed parts](../fixed-parts.md).

**Test.** `test_buffered_repeat_with_fixed_arrays_conflicts`.

**Cost.** Such a repeat unpacks the copy.
