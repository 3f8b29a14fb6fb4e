# starting_node_deletes_half_copied_file

**Found by** a model, restarting real nodes while [their moved files](moved_spill_files_stay_lost.md) were copied back.

**How it shows.** Three nodes restart while two fifths of each spill file are there.

| The copy | Files deleted under it | Steps lost when it ends, of 260 | After one more restart |
|---|--:|--:|--:|
| Sets the length first | 128 of 128 | 119 | 119 |
| Appends | 27 of 122 | 129 | 1 |

**Cause.** Only a process that saw a file vanish knows that it may be on its way back. A start takes the sound records, and the rest for damage.
Compaction then moves those records, and removes the file. By reading, a running node does the same if a file is replaced before it has missed it.

| Option | Why not at first |
|---|---|
| Never delete a file that a start finds incomplete | Every damaged file would stay for good, outside `--flash` |
| Keep it until the ledger has freed every generation up to the one in its name | The likeliest fix. The store is not told that, and a file that grows needs its length read again. It came too late for a soak |
| Note the absent files on disk | It misses a copy that began while the node was stopped |

**Fix.** That of [the running node](running_node_deletes_half_copied_file.md). What a copy appends beyond the length that the start saw is read at the next start.

**Test.** `test_starting_node_deletes_half_copied_file` in tests/bugs/flash.
