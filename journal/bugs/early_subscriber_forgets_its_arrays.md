# early_subscriber_forgets_its_arrays

**Found by** a model, testing the clients.

**How it showed.** A group that subscribed with `arrays` before the import got `no_such_array` in place of the end, though it had had those arrays in
the other cluster.

**Cause.** The import kept the new subscription's record, which had seen no step.

**Fix.** It takes the export's word for the same arrays.

**Test.** `test_early_subscriber_forgets_its_arrays`, and `test_early_subscriber_is_called_mistyped`, from a model testing the tools.

**Cost.** None.
