# second_salvage_revives_released_step

**Found by** a model, with real mounts. It explains the random run of release 0.3.0 whose cause had not been found.

**How it showed.** Two reboots in a row had different hosts' folders unmounted, and between them a step was released while one node was down. With all true folders back, the step was served again, in 4 runs of 4.

**Cause.** A stream was withheld only for its first salvage, so the disks that the second missed were not awaited.

**Fix.** [Neither salvage goes on](../missing-disks.md).

**Tests.** `test_second_salvage_revives_released_step`, `test_vouch_for_emptied_stream` and `AnyFoldersTest`. The plant `vouch-for-an-ended-step` had been dropped as guarded twice, which it was not.
It is back, as a salvage that keeps the steps of a copy for which too few disks vouch.
