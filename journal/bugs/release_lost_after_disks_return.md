# release_lost_after_disks_return

**Found by** a model, checking random histories.

**How it showed.** A consumer had a step open through a reboot. The step was withheld and handed back. Its release then succeeded and did nothing, so it came again.

**Cause.** A release from before an unvouched salvage counted only while the stream was withheld. Afterwards it was taken for that of a lost step.

**Fix.** The stream notes the era in which it was handed back, and such a release counts until the ledger next loses what was on disk.

**Test.** `WithheldTest.AReleaseCountsAfterTheyAreHandedBack`.

**Cost.** None.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
