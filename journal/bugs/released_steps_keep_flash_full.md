# released_steps_keep_flash_full

**Found by** a model, testing the store.

**How it showed.** A large stream spilled beside a small one that was read only at the end. Its releases gave almost no flash
back, and later puts were refused with 270 MiB used for 30 MiB of steps.

**Cause.** Small steps share a file, and a file went only with its last record.

**Fix.** A file is rewritten once half of it is dead, or a sixteenth while spills lack room. The new one is synced and read back
before the old one goes. Keeping one stream to a file would not help where a group keeps every tenth step, and one step to a file
costs small steps a sync each. Punching holes would need the marks rewritten in place.

**Test.** `Compaction` in the store's tests.

**Cost.** At most as much is written again as was spilled, unless flash is full. The folder can pass `--flash` by one file for a
moment.
