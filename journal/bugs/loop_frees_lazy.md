# loop_frees_lazy

**Found by** a model, testing the connectors.

**How it showed.** The usual way to build a time series, `[step.to_xarray(lazy=True)...expand_dims("time") for step in reader]`, freed every
step with its field unread.

**Cause.** xarray reads scalar coordinates unasked, and any read counted as the loop's permission to release.

**Fix.** Telling xarray's reads from the user's would be a guess for each of its releases. Instead a step that has been wrapped lazily,
handed to dask or pickled is released only by `release()`. A loop or a `with` block that ends without that raises, and leaves the step open
and in the cluster. An observer's block has nothing to release, and is left alone.

**Test.** `test_a_loop_keeps_a_step_that_was_handed_on`, `test_a_block_keeps_a_step_that_was_handed_on`.

**Cost.** Programs that wrap a step and compute inside the loop or block must add `step.release()`.
