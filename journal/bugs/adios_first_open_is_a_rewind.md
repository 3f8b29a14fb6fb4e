# adios_first_open_is_a_rewind

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** A Python reader that started before a stream's first ADIOS2 writer got `RewoundError`, and `sluice abort` asked for an attempt.

**Cause.** Every first `Open` began a new attempt.

**Fix.** A stream that has had no step, writer, rewind or loss is not rewound.

**Test.** `test_adios_first_open_is_a_rewind` and `test_adios_step_cannot_be_aborted`.

**Cost.** Two programs that open one new stream within a few milliseconds share its attempt, as with Sluice's own API, and their puts conflict.
