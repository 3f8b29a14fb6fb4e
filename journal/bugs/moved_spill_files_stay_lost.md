# moved_spill_files_stay_lost

**Fixed.** It was a false `data_lost`, and could have become a real loss.

**How it showed.** The spill files of two running nodes are moved away, a reader misses them, and they are put back. Gets went on saying `data_lost`
until those nodes restarted.

**Cause.** A read that found no file discarded the copy from the index, and only a start read the folder. Reading the code showed a worse case: a file
whose last record had been discarded was removed by name, which would have deleted one that returned just then.

**Fix.** A node [remembers](../../src/store/flash/absent_files.h) each file that has vanished, and never removes it. It looks for a few of them twice a second.
A read of a fragment that such a file may hold looks first, so the very next get succeeds. A file that is back is read as at a start.

At first it was enough that the last page could be read. But some copies give a file its length before its bytes. With 46 such files on real disks, the
nodes took them back half filled, and then deleted them all, so 16 steps stayed lost. Leaving a file alone until all its records verified mended that, but
one damaged record then hid the rest until a restart.

Nothing tells damage from a copy that has paused, and nothing needs to, since serving and deleting are separate questions. The sound records serve at once. The file
still counts as absent, so it is never deleted, and is read again after a quarter of the time that it has been so, or a minute at most. A damaged one thus stays on the
device until the next start.

On three real nodes, 114 to 147 files were left two fifths filled for over 13 s, from the front or from the back, once with half of their steps released meanwhile. None was deleted or
replaced, none of 63 steps tried was called durable and failed its get, and all steps returned, also after a restart. [A restart during the copy](starting_node_deletes_half_copied_file.md) still loses some.
And a damaged file that was copied back twice stayed hidden: its records were discarded during the second copy, which then had as many sound bytes as the first, and so seemed to bring nothing.
A discard now forgets that count.

| Option | Why not |
|---|---|
| Call a vanished file unreadable, and never lost | Readers of files that were really deleted would wait for ever |
| Take a file that has not changed for some minutes for damaged | A copy may pause for longer, and the file would be deleted under it |
| Only look now and then | The answer would stay wrong for that long |
| List the folder at each miss | That costs a `stat` for every file, and repair misses every fragment |

While the files are away the answer is still `data_lost`, since nothing tells a move from a deletion.

**Test.** `MovedFilesTest` in `tests/sim/staged/lost_steps_test.cpp`. With the earlier store, the gets after the return fail.
