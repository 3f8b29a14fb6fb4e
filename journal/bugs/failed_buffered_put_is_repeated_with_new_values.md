# failed_buffered_put_is_repeated_with_new_values

**Found by** a model, testing 0.6.0.

**How it showed.** A buffered put timed out after the model had changed its array. The program made the call again, and the step got the later values.

**Cause.** A repeat was known by its boxes alone.

**Fix.** A put with the layout of a failed buffered one is compared with that buffer, and gets `conflict` if it differs.

**Test.** `test_failed_buffered_put_is_repeated_with_new_values`.

**Cost.** A comparison in that case only. Nothing can be compared once the failed call is freed, or if the repeat has other boxes.
