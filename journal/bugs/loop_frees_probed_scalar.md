# loop_frees_probed_scalar

**Found by** a model, testing the connectors.

**How it showed.** `dask.array.from_array` of a scalar variable let the loop free the step unread.

**Cause.** Dask probes an array by indexing it. Only probes of arrays with axes were recognised.

**Fix.** The rule of [loop_frees_lazy](loop_frees_lazy.md). Dask's naming of a variable marks the step, and so does its look for `_meta`,
which it makes even with `name=False`. Probes then need no recognising, so a rank whose own selection is `[0:0]` has now read the step, as
any other empty selection has.

**Since 0.4.0** that fix is gone. [Only `release()` releases](../releasing-in-python.md).

**Test.** `test_no_use_of_a_step_releases_it`.
