# adios_early_reader_of_rerun_refused

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** In a stream's second run, a reader that started first threw at once if its group was new or had been retired.

**Cause.** It waited for a new writer only after `end_of_stream` or `producer_lost`.

**Fix.** It also waits after those two refusals, if the stream is closed or has lost a producer.

**Test.** `test_adios_early_reader_of_rerun_refused`.

**Cost.** A misspelt group on an ended stream is refused only after `OpenTimeoutSecs`.
