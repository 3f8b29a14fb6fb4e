# moved_spill_files_stay_lost

**Fixed.** It was a false `data_lost`, and could have become a real loss.

**How it showed.** The spill files of two running nodes are moved away, a reader misses them, and they are put back. Gets went on saying `data_lost`
until those nodes restarted.

**Cause.** A read that found no file discarded the copy from the index, and only a start read the folder. Reading the code showed a worse case: a file
whose last record had been discarded was removed by name, which would have deleted one that returned just then.

**Fix.** A node [remembers](../../src/store/flash/absent_files.h) each file that has vanished, and never removes it. It looks for a few of them twice a second.
A read of a fragment that such a file may hold looks first, so the very next get succeeds. A file counts as back once all its records verify.
It is then read as at a start.

At first it was enough that the last page could be read. But some copies give a file its length before its bytes. With 46 such files on real disks, the
nodes took them back half filled, and then deleted them all, so 16 steps stayed lost. A file that is not yet filled is now left alone, and read again after
a quarter of the time that it has been so, or a minute at most. One that returns damaged thus waits for a restart.

| Option | Why not |
|---|---|
| Call a vanished file unreadable, and never lost | Readers of files that were really deleted would wait for ever |
| Only look now and then | The answer would stay wrong for that long |
| List the folder at each miss | That costs a `stat` for every file, and repair misses every fragment |

While the files are away the answer is still `data_lost`, since nothing tells a move from a deletion.

**Test.** `MovedFilesTest` in `tests/sim/staged/lost_steps_test.cpp`. With the earlier store, the gets after the return fail.
