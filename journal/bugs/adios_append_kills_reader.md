# adios_append_kills_reader

**Found by** a model, testing the connectors.

**How it showed.** A model's second job appended at the next step, which discards nothing. The reader, which was behind, threw "was
rewound".

**Cause.** Once it had read a step, the reader passed on every rewind.

**Fix.** The rule of [adios_restart_unnoticed](adios_restart_unnoticed.md).

**Test.** `test_adios_append_kills_reader`, in tests/bugs/adios.

**Cost.** None.
