# list_of_dataarrays_is_put_transposed

**Found by** a model, testing the clients.

**How it showed.** A DataArray with its axes in the wrong order was put transposed if it was inside a list.

**Cause.** Only the outermost object was asked for its axes.

**Fix.** The items are asked too, and must agree.

**Test.** `test_list_of_dataarrays_is_put_transposed`.

**Cost.** None.
