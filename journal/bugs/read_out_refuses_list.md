# read_out_refuses_list

**Found by** a model, testing the connectors.

**How it showed.** `variable.read(index, out=...)` and `step.read({name: index})` raised `IndexError` for a list of integers. `list()` of a
scalar variable was empty.

**Cause.** Only indexing turned the list into an index list, and iteration fell back on indexing.

**Fix.** Every selection does so now, and iterating over a scalar raises `TypeError`, as in NumPy.

**Test.** `test_read_out_refuses_list`.

**Cost.** None.
