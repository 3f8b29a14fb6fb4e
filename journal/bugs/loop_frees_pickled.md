# loop_frees_pickled

**Found by** a model, testing the connectors.

**How it showed.** A loop that submitted `step["sst"]` to dask's workers, and gathered afterwards, freed all five steps before any was read.

**Cause.** Pickling a variable counted as reading it, on purpose, though the worker is an observer that reads later.

**Fix.** The rule of [loop_frees_lazy](loop_frees_lazy.md). The script's control waits inside the loop, and now needs a `release()` there.

**Since 0.4.0** that fix is gone. [Only `release()` releases](../releasing-in-python.md).

**Test.** `test_no_use_of_a_step_releases_it`.
