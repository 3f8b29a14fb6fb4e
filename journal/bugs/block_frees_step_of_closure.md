# block_frees_step_of_closure

It was what was left of [loop_frees_delayed_read](loop_frees_delayed_read.md).

**Found by** a model, testing the clients.

**How it showed.** A `with` block frees a step after `dask.delayed(partial(f, step))()` or `dask.delayed(lambda: step.read())()`. The task then
raises, and the step is gone. A step or variable in the program's own list fares the same. A loop does this only if it has read some of the step.

**Cause.** Making a closure, a `partial` or a list calls nothing of the step, and dask does not look inside functions.

**What was tried.** Counting the step's references at the block's end, on a real cluster under CPython 3.11:

| The block | References | It should |
|---|---|---|
| Reads the step | 5 | release |
| Delays a closure over `step` | 5 | keep |
| Delays `partial(f, step)` | 6 | keep |
| Names a variable, for its shape | 6 | release |
| Sets `self.current = step`, and reads | 6 | release |
| Is `with step as other:`, and reads | 6 | release |

No threshold parts them. Asking the collector who holds the step took 8 ms a step with only dask and xarray loaded, and does not say whether the holder will read.
At a module's top level a closure holds no reference to the step at all, and looks like any helper that has been called already.

A reading method that a pool calls many times, as in `pool.map(step["a"].read, rows)`, keeps the step only until its first call ends (`pool_frees_step_of_called_method`).
Keeping it for as long as the method is held would refuse a block that names the method and has finished with it.

**Fix.** [Only `release()` releases](../releasing-in-python.md).

**Test.** `test_block_frees_step_of_closure` and `test_pool_frees_step_of_called_method`.

**Cost.** Every loop and block needs `step.release()`.
