# Which rows a dataset shows

## Whole rows

Readers took the count of rows from `step/.zarray`. It is overwritten in place, beside the other small files, with no
sync. So a kill showed a row before its count, and a power cut hid eight of nine.

| Option | Verdict |
|---|---|
| Write that file last, and sync it | Not built. One more sync a round, and no help to folders that are cut already |
| Show all that the log has, and make counts and bounds from it | Not built. Readers would need the publisher's logic, and a description may lag the log |
| **Go by `.zmetadata`** | Chosen. Every release writes it last and syncs it before a release, so old folders are mended too |

It may hold a bare NaN, which the JSON library refuses, so only the one number is read from it.

## A growing log

The log's checksum is a chain. A reader that has its first lines hashes only the new ones, and a match shows that the
old ones stand. After a rewind or a new mask it loads all. The rows are copied for each new state, at 32 bytes each and 16
for each step, and only when the log has changed. Before, a reader also loaded again whenever rows were logged but not yet shown.

## Joins

The archive's judge needs the whole ledger, which a client does not link. So a join repeats its two questions, from
numbers that the log and the stream's image have: was the stream rewound since the archive followed it, and has a model
put a step among rows that are not known to be this stream's? Where the judge would look closer, as at a false start, the
join refuses until the archive has run. That is still two pieces of code.

Losses come in two kinds. A step that is known to have had puts fails any join that lacks it. A range that is only in
doubt fails a join that lacks its last number, since an archive that has that one went past the loss. A stream by itself
fails for a doubt only between its rows, or if it has none, so the steps that outlast a reboot can still be opened.
A model that numbers its steps in tens gets `data_lost` across any reboot, as its readers do.

## A mesh's lists

Each of an archive's threads had a client, and so a copy of the index lists. They now share one for such steps. These are two runs
each of two steps of 2^25 cells, with eight threads, under a load of about 100.

| | Memory, MiB | Time, s | CPU, s |
|---|---|---|---|
| Archive, before | 992, 1,026 | 2.18, 1.72 | 4.3, 4.1 |
| Archive, after | 517, 522 | 1.97, 2.12 | 2.1, 2.2 |
| Export, before | 1,144, 1,151 | 1.66, 1.76 | 2.5, 2.7 |
| Export, after | 759, 782 | 1.64, 1.54 | 1.7, 1.8 |

One thread takes 382 MiB, so the rest is the client's own budgets for lists and plans, and the bug stays open. One heap for
all threads gave 414 MiB, and mapping each large block 360 MiB at three times the time. Neither was kept.
