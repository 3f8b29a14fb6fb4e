# analysis_started_twice_splits_steps

**Found by** a model that followed the manual's recipes, and another that moved SST programs to the plugin, which named it `adios2_second_reader_ends_early`.

**How it showed.** Two programs read as the same consumer. Each got some of the steps, and both ended cleanly.

**Cause.** `Next` passed over any step that the consumer had released, whoever had done so.

**Fix.** A stream notes how far each consumer has read. A reader learns that at its first call, and adds its own steps. If the stream's mark passes the reader's, `Next` fails with `fenced`. The ADIOS2 plugin also refuses a writer whose `RendezvousReaderCount` is above its number of groups. [The design](../who-is-owed-a-step.md) has the other options.

**Cost.** A note for each run of neighbouring ranks that stand at the same step, and one optional field in an open. Programs that were linked with 0.4.0 fence others, but are not fenced. A second program's missing first steps look like a restart, so it may be only the first that is told.

**Tests.** Those of both names, and `OwedSteps.AReaderIsFencedOnlyByAStepThatAnotherOpenedAfterItBegan`.
