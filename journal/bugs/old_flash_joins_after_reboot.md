# old_flash_joins_after_reboot

**Found by** a model, testing the fix of [old_flash_doubts_closed_streams_at_reboot](old_flash_doubts_closed_streams_at_reboot.md). **It is open**.

**How it showed.** A host that had died in the last job came back with its old spill files, after this job's reboot and before its next step. The cluster
said that it may lack streams, and the readers of a closed and released stream got `data_lost`.

**Cause.** The node marks such a flash folder when it learns its founding, but reads the mark only when it starts. So the mark misses the very start in
which it is made.

**Test.** `test_old_flash_joins_after_reboot`, which is expected to fail.
