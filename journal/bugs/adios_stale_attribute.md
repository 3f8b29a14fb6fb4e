# adios_stale_attribute

**Found by** a model, testing the connectors.

**How it showed.** Rank 1 changed an attribute that all ranks had defined. Readers saw the old value for ever.

**Cause.** Ranks sent only the attributes whose names rank 0 lacked.

**Fix.** Each rank sends those that it has set since its last step, and all keep the merged set. Of two that change one in the same step,
the higher rank wins, as the comparison with BP5 shows.

**Test.** `test_adios_stale_attribute`, in tests/bugs/adios.

**Cost.** Each rank keeps two copies of the attributes. Where ranks define one attribute differently, readers no longer get rank 0's.
