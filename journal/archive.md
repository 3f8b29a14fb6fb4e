# Following a stream into one Zarr store

A trial with MITgcm showed the need. An archiver made of `to_zarr(append_dim=...)` died at the first rewind. A daily mean was wrong by up to 0.23 K after a restart from noon,
because the morning's steps had been freed. [The manual](../docs/archive.md) says what `sluice archive` does, and this file why. Options without numbers were judged, and not built.

## A chunk that grows

Three aims pull apart: a step is released only once it is synced, a file holds 16 MiB or more, and readers can open the store at any time.

| Option | Trouble |
|---|---|
| A chunk for each step | A file for each array of each step |
| Write the partial chunk again at each step | With 32 steps in a chunk, 16 times the bytes and the compression |
| A log that is later turned into chunks | Twice the bytes, two formats, and readers lag |
| Zarr 3's shards | zarr-python 2 cannot read them |
| **Append blocks to a Blosc frame** | Chosen. Sluice must write the frame's header and table itself |

A Blosc frame has a table of where each block begins, and nothing says that two entries must differ. So the rows that have not come all point to one block of fill values. A new row is appended,
the frame's length is raised, both are synced, and only then does the table change. The file is a valid chunk at every moment, also after a loss of power, and each byte is written once:
a test holds the process's writes under 1.05 times the files' size, with a queue limit of 1. The price is two syncs for a file in each round. Rows that are written again after a rewind
go into a new file, since a reader may be in the old one.

A chunk has at most 1,000 rows, so that its table lies in one page and a reader of a tiny array does not decode tens of thousands of blocks. Arrays under 16 KiB therefore miss the aim of 16 MiB a file.

## One consumer, however many hosts

The plain design makes each part a rank of the group. But ranks need not see the same steps: one reads a step, it is aborted, and another never gets it. They would then disagree on every later row.
So part 0 alone is the consumer, and gives each step its row. It posts an order in the folder, the others read their share as observers, and it logs and releases the steps once all have reported.
The others keep no state, and their number may change between runs. The cost is that all wait for the slowest in each round.

## Means through a restart

A sum cannot be taken back by subtraction once the steps are gone, and a minimum never can.

| Option | Trouble |
|---|---|
| Hold a period's steps in the cluster | It stalls a model with a short queue, and does nothing for a rewind into an earlier period |
| Keep the steps on disk, and reduce at the period's end | The whole period's work then falls into one step, and known checkpoints save nothing |
| **Keep the sums as of each step after which the model may restart** | Chosen. The newest must be synced anyway, so keeping one is not deleting it |
| A new call that announces a checkpoint | A record in the ledger and five interfaces. An attribute of the step does the same, and every language and every export has attributes |

A model that announces nothing gets two periods of restart points, which runs at 1,320 MB/s on four cores. One that announces gets 3,690 MB/s on a backlog, as only the last step of each round is saved.
Periods go by step numbers. Counting steps would be simpler, but one aborted step would then shift every later day.

## Whose rewind it is

The archive acts on the news that any consumer gets, and confirms it only once the rows are gone from the disk. The first version took every rewind at its word. But a running reader is told of all
rewinds, and a new one only of those that discard what its group read. So a rewind in a new cluster erased an earlier run's rows or spared them, depending on which command started first.
The second version removed rows only if the group had read a discarded step. But that one step then stood for all rows from the rewind's number on, which erased the only copy in four ways:

| Case | Why the rewind counted |
|---|---|
| Another run, refused at its first step, was rewound | The archive had opened that step |
| The next job went on at step 6, and was rewound to 0 | It had read steps 6 to 8 |
| Another run's cluster was salvaged and rewound | After a salvage, every group may have read anything |
| An export that still owed news of a rewind was imported | The archive had since acted on it, and saved later steps |

The third version asked at each start, before it read, whether the stream's record vouched for the log. If not, the log noted its steps as inherited, and no rewind took them back.
That alone [lost rows](bugs/archive_of_another_run_is_rewound.md), since the group may have read into another folder. So a rewind also needs `--replace` unless the steps came from the same cluster and life of the stream. A number that comes twice with no such rewind is refused until the user gives `--replace`.
[Which rows of an archive stand](archive-rows-that-stand.md) tells what was still wrong with that, and what replaced it.

## Speed

The aim was 80% of what the compressor or the disk allows. **It is missed:** [the manual's table](older-figures.md#the-archive) has 59 to 75%, and 29% for arrays of 16 KiB. The comparison gives the bare compressor the same cores,
on which the archive must also receive and write. In a profile of 1 MiB arrays, 71% of its time was in Zstandard and Blosc, 10% in writing files and 9% in sockets. Between rounds, the cores are idle for 5 to 20% of the time.

| Change, alone | Result on four cores |
|---|---|
| Blocks of 1 MiB that go straight to the file, instead of whole rows gathered in memory | Arrays of 64 MiB: from 1,180 to 1,300 MB/s, which is within the runs' spread, and from 1,040 to 225 MiB of memory |
| Gets of 64 small arrays instead of 24 | 330 MB/s either way, and 360 MiB of memory instead of 220. The guess that the number of gets limits small arrays was wrong, and the change was undone |
| Asking what was put of many arrays in one request, instead of one for each | 500 arrays of 16 KiB: calls on sockets fell from 18% to 7% of the CPU time. On a busy machine, the rate showed no change |
| Calling Zstandard directly, with one context for each thread | The compressor alone gained 17 to 20% on blocks of 16 KiB, and 0 to 9% on blocks of 1 MiB. That was not worth another library to build against |

With arrays of 16 KiB, Zstandard has 42% of the CPU time and the kernel 34%, most of that in making and syncing 500 files. To reach 80% there, small arrays would have to share a log until their chunks are full.

Not tried: overlapping one round's syncs and releases with the next one's reading, writing past the page cache, and a disk that is slower than the compressor.

## How it was checked

`tests/bugs/archive` compares the store with the values that the model put, through kills of any part, rewinds, a lost node, full disks, and an ext4 that is stopped dead. With 24 other seeds, the kill and power tests
went through 2,443 kills and 693 rewinds with no failure. With `fdatasync` and the calls that start writing made to do nothing, both power tests fail. No test has had a network file system, or parts on separate hosts.
