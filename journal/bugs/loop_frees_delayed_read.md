# loop_frees_delayed_read

**Found by** a model, testing the clients.

**How it showed.** A `with` block freed a step after `dask.delayed(step["a"].read)()`, and the task then raised. So it did with `step.read`,
`step.to_xarray`, `step.values()`, a bag of steps, and a thread pool that had `read` in its queue.

**Cause.** Only a step or a variable noticed dask's questions. A bound method passes them to its function, a view has no answer, and a bag
only asks for a name.

**Fix.** Two rules. Everything that the package hands out to read through answers both of dask's questions, by marking the step. And a
bound reading method that still exists, and of which no call has ended, counts as a read to come, whoever holds it. That covers a `partial`
of one and a thread pool. Mere existence would not do: a pool drops its task only after it has given the result, so right programs would be refused at random.
A function of the program's own is still unseen: [block_frees_step_of_closure](block_frees_step_of_closure.md).

**Since 0.4.0** that fix is gone. [Only `release()` releases](../releasing-in-python.md).

**Test.** `test_loop_frees_delayed_read`.
