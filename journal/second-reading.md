# A second reading of eased tests, consensus and the migration

A model that had written none of them read these.

## Tests that had been eased

| Test | Verdict | Now |
|---|---|---|
| `test_kept_step_returns_lost` takes a step that is back | Right, since the declaration that freed it was lost too. But any bytes passed | A step that is listed has its exact bytes, and one that is not gives `already_freed` |
| `test_no_room_to_repair_on_tiny_host` waits 60 s, not 5 | As strict. Nothing is released, so the bug never ends. It fails on 0.2.0 | Unchanged |
| `test_two_parities_stop_puts` waits 90 s, not 2 | A slow put passed | One of the first two must take under 2 s |
| `test_short_wait_overruns` retried for 90 s | An overrun in half of all runs passed | Six runs, each timed against a sleep that starts with it. One may be late |
| `RoomTest` declares every first step ahead | [Needed](undeclared-needs.md) only for several streams with no flash | `UndeclaredRoomTest` has the other cases |
| The simulator runs `forget` before it looks for leftovers | It hid any leftover, and any needless wait for disks | Only files from before the salvage may be left, and only after a loss past the parity |
| A drain that `remove` overtook may fail | Right, but it was also allowed when `remove` had refused | After a refusal the drain must succeed, and leave nothing |
| A cut excuses `producer_lost` | Any cut excused every rank | Only a cut of the rank's host from half of the nodes or more. Twenty seeds passed, so the product had no need of the rest |

The simulator's `forget` also raced with the stream that it starts next, and so failed 7 seeds of 20,800. That was the product's
fault: a writer of a new name that opened during a `forget` was told that its stream had been forgotten.

One rule was eased. The simulator called it an eviction under a pin when a salvage went on from a copy in which a pinned step had more
evicted bytes than in the last state before the reboot. It no longer compares those two states.

## What the long runs, the plants and the fuzzers found

| Found by | What | Whose fault |
|---|---|---|
| 7 seeds in 20,800 | A false `too_large` after an open that raced with `forget` | The product's |
| About 1 in 20,000 | A get of a lost step with index lists sought its lost tables anew in each call, and never ended within 500 ms | The product's |
| 2 in 50,000 | An admitted step could not be put, since its room lay in pieces smaller than a fragment. I first blamed the simulator's tiny nodes, but `--max-fragment 1MiB` showed it on real ones | The product's |
| 1 in 32,000 | Repair was stuck beside an empty node | The product's |
| 2 in 32,000 | Files waited for a `forget` that had been cancelled | The simulator's |
| 1 in 28,000 | "Freed before all released", of a stream that began after a salvage. Checker and ranks named the step differently | The simulator's |
| 2 in 29,000 that dwell on recovery | `reached_flash` was set while one fragment had never been written: a node's spilled bytes stay when a spilled fragment leaves it. No copy was deleted, and the flag only makes moves more careful | The product's, and not fixed |
| 1 of those | A drain waited while readers held their steps, though one node had room. Every other node's flash was full. The cause is not known | Not fixed |
| The log's fuzzer | A file whose term is the last valid one does not load after the next ballot | The fuzzer's |
| The plants | No test failed any more when a returning disk named the wrong steps as ended. By reading, the history that it brings and the meeting of rival histories now end them too. Returning the disks one at a time did not show it either | The plant was dropped, and the line has no test of its own |

## Consensus

All of `src/consensus` was read but the parser of messages, which is fuzzed. It showed no bug. These were the suspicions:

| Suspicion | Why not |
|---|---|
| A seat forgets its vote when `Start` gives it a new Raft | An empty seat is in no configuration, so it has never voted |
| An `Append` that was stripped of its entries commits a follower's stale tail | libraft's header shows that a follower tracks how far it matches. Its source was not at hand, so this rests on that and on the seeded tests |
| A leader sends entries before it saves them | It counts itself only after the write, and leaves its seat if that fails |
| With `--memory-dir` on a disk, a power cut shortens every log alike | A log that another boot left unfinished is removed |
| Voters whose memory file system is full have no log, and the status still says protected | True, and in the manual. If most of them are then killed, that is a salvage, which readers are told of |

## The migration

`migration.cpp` was read against the fields that version 3 adds, to see whether each default is right for a converted ledger. The frozen
copies were not read, since recorded logs pin them. Two defaults are not what the rules would have made, and neither was seen to matter:

- `handed_to` is empty for a step that was open. It only refuses a give-up by a reader that had seen the step incomplete, and no reader outlives an upgrade.
- `reached_flash` is false for a step that is on flash, until a node next reports a spill of it. A holder's own spilled bytes stand in for it, so it could matter only if a fragment moves twice, by way of a node that has not written it.
