# arena_on_disk_serves_torn_records

**Found by** a model, following up other testers' suspicions.

**How it showed.** With `--memory-dir` on a disk, a power cut left a new record's header before an old record's body, and gets returned the old bytes.
The tear was staged by hand.

**Cause.** After an unclean reboot only the log was dropped.

**Fix.** An arena on a disk is dropped with its log. A good stop syncs it before it counts as finished.

**Test.** `test_arena_on_disk_serves_torn_records`.

**Cost.** Such a node rebuilds its memory from parity, as one in `/dev/shm` always did.
