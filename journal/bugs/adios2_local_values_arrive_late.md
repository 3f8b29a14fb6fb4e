# adios2_local_values_arrive_late

**Found by** a model, testing the clients and connectors.

**How it showed.** A `Get` of local values in the default mode left the memory unfilled until `EndStep`, where BP5 and
SST fill it at once.

**Cause.** The plugin queued them as it does arrays.

**Fix.** Such a get is always synchronous.

**Test.** `test_adios2_local_values_arrive_late`.

**Cost.** A round trip for each such get.
