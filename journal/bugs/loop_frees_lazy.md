# loop_frees_lazy

**Found by** a model, testing the connectors.

**How it showed.** The usual way to build a time series, `[step.to_xarray(lazy=True)...expand_dims("time") for step in reader]`, freed every
step with its field unread.

**Cause.** xarray reads scalar coordinates unasked, and any read counted as the loop's permission to release.

**Fix.** Telling xarray's reads from the user's would be a guess for each of its releases. Instead a step that has been wrapped lazily,
handed to dask or pickled is released only by `release()`. A loop or a `with` block that ends without that raises, and leaves the step open
and in the cluster. An observer's block has nothing to release, and is left alone.

**Since 0.4.0** that fix is gone. [Only `release()` releases](../releasing-in-python.md).

**Test.** `test_no_use_of_a_step_releases_it`.
