# withheld_record_is_hidden_from_other_processes

**Found by** a model that tested the change, before any release had it.

**How it showed.** A model closed a file with a short last record, and ran a tool on it. A reader found one record too few, and an appender took that record's place.

**Cause.** Only the process that closed the record can seal it, and others count only sealed steps.

**Fix.** A process of the launch that opens the file seals the record for its closer. While that lives, its pings say that it is putting the step, so readers no longer get `incomplete` after ten minutes. See [the design](../netcdf-records.md#any-process-can-show-that-the-program-goes-on).

**Test.** [test_withheld_record_is_hidden_from_other_processes.py](../../tests/bugs/netcdf/test_withheld_record_is_hidden_from_other_processes.py), and `Streams.AWithheldStepIsWaitedForAndSealedByAnotherClient` for the readers.

**Cost.** The step keeps its room while it waits. Where the file system has no locks, the other process is still refused.
