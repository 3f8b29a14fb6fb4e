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

## On real processes

A model that had written none of the code recorded clients' calls under kills, pauses, cuts, wipes, drains and reboots, and judged the record with a checker of its own. That checker
caught each of 17 falsified records. It does not judge most rules of admission, `forget`, total wipes or the other languages. One of its runs has 64 nodes,
4,096 producers and 512 readers, a late producer, and analysis that is 8 steps behind.

One reporter's script demands more than the manual promises: a get that starts within 20 ms of its open can succeed after another client's abort, with the opened step's bytes.
Release 0.2.0 does the same. Asking again at every first get would cost a round trip, and was not tried.
