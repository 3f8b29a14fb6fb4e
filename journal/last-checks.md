# The last checks of 0.3.0

## The simulator

These seeds fail at d29dff0, or did shortly before. Replay one with `sluice_sim --seed N --verbose`. They were found after the last change to the code, or their cause was not found in time.

| Seed | What fails | What is known |
|---|---|---|
| 13135 | A node stays `recovering`, so the cluster is never protected | The simulator's own fault, since mended: its time limit ran during power cuts, and it printed an old status |
| 52608 | A repair is stuck, though a node has room | A node was lost during a drain, and the folders of the ledger's copies were failing |
| 5036510 | A drain is stuck while flash is full | Perhaps the files take room that the ledger does not count |
| 5043206, 5118276 | A step "was on flash", and is on none | `reached_flash` was set falsely. No copy was deleted. [Since fixed](durability.md) |
| 307964 | Past the parity, a put with index lists never ends within its 500 ms | Nothing more |

A directed trial also blamed a live rank in 7 of 150 seeds, when 7 or 8 of 12 nodes were paused for 9 s under a fill timeout of 2 s.

The planted bug `vouch-for-an-ended-step` was dropped, because no test fails with it any more. [Rival histories](rival-histories.md) seem to guard that case twice.

### Seed 2962, on the way to 0.4.0

**Fixed.** It failed at 1b499dbe and 23789775 with "n0 wrote to flash while the cluster waited for a salvage". The write is a compaction, and it loses nothing.
Breakpoints on `FakeDirectory::Write`, `SegmentFiles::Rewrite` and `FragmentIndex::AddSegment` showed the following. A seed runs in a child process, so gdb needs `set follow-fork-mode child`.

| Time | On n0 |
|---|---|
| 14.5 s | Reads of segment 2 fail. Four of its five fragments are then spilled again, into segment 5. The fifth keeps segment 2 alive |
| 16.3 and 18.4 s | Every host loses power, and the cluster waits for mounts |
| 19.0 s | The store takes its segments back, newest first. So four records of segment 2 are waste |
| 2 s later | The compactor's delay is over. It copies the fifth record into segment 10, and deletes segment 2 |

The store compacted by itself, and did not know that the cluster waited, though [the manual](../docs/recovery.md#missing-folders) says that a waiting cluster writes and deletes nothing.
`Store::Open` also removed half-written and wholly duplicated files. That is the likely cause of one failure of `test_calls_name_the_missing_folders` on real nodes, which was not reproduced.

The missing rule is that a store changes no file until its node has joined a ledger. Its keeper now says when that is, and removal, compaction and the scrub that mends marks all wait for it.
The simulator's check used to excuse joined folders, and files whose fragments were elsewhere too. It now allows no write and no removal at all.

## On real processes

A model that had written none of the code recorded clients' calls under kills, pauses, cuts, wipes, drains and reboots, and judged the record with a checker of its own. That checker
caught each of 17 falsified records. It does not judge most rules of admission, `forget`, total wipes or the other languages. One of its runs has 64 nodes,
4,096 producers and 512 readers, a late producer, and analysis that is 8 steps behind.

One reporter's script demands more than the manual promises: a get that starts within 20 ms of its open can succeed after another client's abort, with the opened step's bytes.
Release 0.2.0 does the same. Asking again at every first get would cost a round trip, and was not tried.
