# adios2_long_double_reads_as_complex

**Found by** a model, testing the connectors.

**How it showed.** Through Sluice's own API, 1.5 and 2.5 read as meaningless complex numbers.

**Cause.** They were declared as complex128, the only type of that size.

**Fix.** They are declared as bytes, with one more axis. Readers take both forms.

**Test.** `test_adios2_long_double_reads_as_complex`.

**Cost.** Such blocks are no longer packed before `EndStep`, and readers need the new plugin.
