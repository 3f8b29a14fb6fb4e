# deleted_arena_cannot_follow_mount

**Found by** a model, testing folders and mounts.

**How it showed.** A node whose arena was deleted never took up its flash when that was mounted.

**Cause.** It follows a mount by starting again, which opened the arena by its path.

**Fix.** The arena is written back first, as in `cleared_shm_stays_protected`.

**Test.** `test_deleted_arena_cannot_follow_mount`.

**Cost.** None beyond that.
