# cleared_shm_stays_protected

**Found by** a model, testing folders and mounts.

**How it showed.** After a logout had cleared `/dev/shm`, `status` went on saying protected, and an orderly restart lost every step in memory.

**Cause.** Nothing watched the arena's name, and a stop let go of its last descriptor.

**Fix.** The watch reports an arena that is deleted, moved or covered, which ends protection. For a deleted one the node starts again within its
process. Whenever it stops, it first writes its log and its arena back. Linux cannot give a deleted file a name again, so the bytes move 2 MiB at a
time, and each piece is freed before it is written.

**Test.** `test_cleared_shm_stays_protected`.

**Cost.** The node serves nothing while it copies. If it is killed before it has finished, it comes back with part of its memory, or none.
