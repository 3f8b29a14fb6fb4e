# The promises of 0.4.0, checked from outside

A model that wrote none of Sluice listed what the README and the manual promise, recorded real clients under faults, and
judged the record by 66 rules. The checker shares no code with `tests/history` or the simulator, and is kept outside the
repository.

**It found no wrong byte, and no loss that went unreported or that the manual rules out.**

## What ran

Clusters of 4 to 10 nodes of 64 or 96 MiB ran with one or two parities, with and without flash. Each node and each of three
client hosts had a network namespace. Python ranks logged every call before and after it, and 8% of calls had timeouts of
1 to 300 ms. Steps had 6 KiB to 9 MiB, were cut unevenly, and held noise, smooth values or bands of both. The machine was
overloaded for most of the time, so the rate of calls was low.

| Build | Runs of 4 to 6 minutes | Calls | Faults of nodes or links | Kills and pauses of clients |
|---|--:|--:|--:|--:|
| ad47a3eb, release | 30 | 885,535 | 636 | 3,636 |
| f862d0aa, `-O1` | 6 | 124,498 | 104 | 745 |
| 81c4100c, `-O1` | 4 | 138,236 | 84 | 613 |
| d229eb8a, `-O1` | 6 | 125,233 | 113 | 734 |
| All | 46 | 1,273,502 | 937 | 5,728 |

Ten earlier runs served to debug the checker, and are not counted. Nor are two clean runs of 0.3.0's checker.

| Fault | Times |
|---|--:|
| As many hosts as the parity covers are killed, paused, rebooted, wiped, or put back from a copy | 210 |
| Their spill files and catalogs are damaged, and sometimes their arenas | 59 |
| Every node is killed, or many are paused | 122 |
| Most or all hosts reboot, also twice, in a partition, or with disks lost | 100 |
| All reboot with too many folders missing, which return (70) or are given up (24) | 94 |
| Partitions, one-way cuts, blocked ports, loss, delay and resets | 167 |
| Several faults at once | 90 |
| A node joins and another is drained, also among other faults | 55 |
| An export while a host reboots, then an import that is killed and repeated while a host is wiped | 40 |

A reboot here kills the node and deletes its memory folder. It drops no unsynced write, so **a missing `fsync` would not show**.

## Each promise

| Promise | The record must show | Cases |
|---|---|---|
| A get returns exactly what was put | No step opens before every seal was sent. Every get, hole and attribute has the digest of values that are computed apart | 263,526 gets |
| An acknowledged put survives | No `data_lost` within the parity. Each consumer ends with every surviving step | 416,567 puts |
| A durable step survives reboots | A step that `status` called durable is read afterwards. Any other is read, or reported lost | 3,859 such gets |
| Steps are freed after all release, and retries count once | Nothing is freed early, opens after its release, or is left at the end. A repeat succeeds, and other bytes conflict | 15% of steps repeated |
| Pressure drops nothing | Only retryable errors, and only at the timeout. No node's peak memory passes `--memory` | 1,371 `backpressure` |
| A dead producer gives an error | Readers hear within 1.5 s of the fill timeout, or 7 s after an election. No live producer is called lost | 3,980 `incomplete` |
| Packing is lossless | The same digests, with packing on, off or automatic in each new process | Packed steps in 61% of status samples |
| Less precision | 7, 12 and 16 bits equal a rounding done in floating point, with ties, marks, NaN, infinities and subnormals. Puts and gets also convert float64 | Most steps |
| Early puts | The arrays are overwritten as soon as `wait_copied` returns, and the first values are read | 166,656, with 394 retried from the buffer |
| Fencing | A replaced writer gets `fenced`, and its put has no effect | 5,257 |
| A step has one run | Two live copies, named or not, race on one stream, and no step mixes them | 1,701 races |
| Missing folders | No call that needs the ledger is answered, `status` names exactly those nodes, and durable steps return with them | 94 |
| Windows | Beside a full backlog, no put waits over 6 s if its stream's earlier steps are freed | 4,830 samples with a wait for memory |
| Quotas | Unreleased noise, as clients count it, stays under both caps together. The status stays under each, apart from repairs | 3,710 samples at the cap |
| Deep backlogs | All other rules hold while catalogs are away | 13,543 samples |
| Subscriptions | A group gets exactly its steps from the one that `subscribe` returned, with `every` and `from_oldest` | 518 joins |
| `max_lag` | Each step is read or told of as skipped, alike for both ranks. No open step is taken, and no more wait than allowed | 13,231 skips |
| Workers | Every step is worked on and released by one worker. `delivery` rises, a live worker keeps its step, and idle ones stand by | 28,412 deliveries, 1,200 passed on |
| The archive | Read with zarr-python, it equals the surviving steps bit for bit, through kills, rewinds, reboots and an import. So do its means, minima and maxima | 9,785 and 1,640 rows |
| Thin reads and statistics | Strides, lists and points have the right digests. Counts and extremes are exact, and means agree to 1e-11 | 46,140 and 15,666 |
| Rewinds | Attempts never mix, and old writers are refused. A consumer that discards what it is told to ends with the surviving steps | 3,512 |
| Export and import | Readers, workers and archives are killed with a backlog, and go on in a cluster of another size under the same rules | 12,092 gets there |

Each of the 66 rules was tripped by falsifying a clean record, with changed answers, digests and times, and with calls
added or removed.

## What was not checked

- Speed, scale, the number of copies, the bytes that a thin read moves, and which step is evicted. A record of calls does not show them.
- C, Fortran, ADIOS2, and the commands that put and get. The clients were Python, over the C++ library.
- For lack of time: `open_steps`, `puts_per_rank`, quotas on a prefix, a subscription's `arrays` or changed terms, `any_of`, reading an
  archive while it grows, `import --restore`, and disks that hang or fill.

It also missed [a known bug](bugs/displaced_worker_releases_after_a_get.md) of ad47a3eb, which needs a pause inside a get. The last 16
runs pause workers more often and have a rule for it, but their builds had the fix.

## What it reported, and why none is a bug

| Report | Cause | The rule now |
|---|---|---|
| A repeated put was `unavailable` for 12 to 24 s after the faults had ended | More nodes than the parity covers were still rebuilding 450 to 620 steps. The manual says that a repeat then waits | Allows it only while every status shows so many nodes dead or recovering |
| A stream had up to 28% more in memory than its quota | Repair rebuilds fragments from flash in memory. The manual did not say that this can pass a quota, and now does | Skips the status during a fault and for 3 s after |
| `incomplete` came 3 s late | An election, for which the manual allows more | Uses the manual's bound, and only for the rank that is awaited |
| A worker's stream ended before another had released the last step | It had dropped that step itself, and so could never be given it again | Leaves such steps out |
| A read succeeded, rightly, while folders were missing | It asked only for the holes and the shared array of a step that it had opened before | Leaves such reads out |
| Attempts were counted from 0 again | Every folder was gone, and the loss was accepted | Allows it after an accepted loss |
| A lagging consumer ended without some steps | It had been retired, later than the rule looked | Counts any retirement before the consumer had passed the step |
| A drain waited for 90 s and was refused | The other nodes' flash was full, as its message said | Unchanged |

## After the last fix

A release build of fe4170cf broke no rule in 179,086 calls, under 118 faults of nodes or links and 758 kills and pauses of clients.
