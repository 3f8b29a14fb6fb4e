# Checking the promises from outside

The simulator fakes sockets, disks and processes, and its checks share the authors' assumptions. The
[history checker](../tests/history/README.md) was written without reading the implementation: only the promises, the
public headers and the manual.

## Design

- **Comparing bytes that are cut differently.** One hash a call cannot be compared, because no get has the shape of a
  put. Letting consumers compute the expected values would leave the verdict to the recorder, and fails when two
  versions of a put race. So each array is a grid of 25 uneven cells, and both sides record a hash for each cell.
  A 150-second run leaves 18 to 31 MB.
- **Order between machines.** A stated bound on clock skew is false once clocks are made to jump. A shared counter
  would add a round trip to every call, and stop the load during a partition. Neither was built. Machines instead
  send each other their monotonic clocks every 5 ms, and the checker uses only the order that those messages prove.
  On virtual machines, the median event was placed on the other machine's clock to within 11 ms.
- **Ending a run.** Producers stop at a time, not at a step. They end on different steps, so every run finishes by
  exercising incomplete steps, giving up, and the end of a stream.

## What it found

| Finding | Outcome |
|---|---|
| After one rank gave a step up, `Next` skipped it for the group's other ranks, though the header promised them `kIncomplete`. An MPI group would fall out of step. Every run showed it, with or without a node fault | Fixed in 3a2b671 |
| After a failed `StartPut`, the step's seal fails with `kCancelled`. No document said so | Intended, and now in the header. The recorder's deliberate repeats use `Put` |
| A step that has turned incomplete is spilled, and can resume filling with bytes on flash | Intended, and now in the guarantees |
| `SLUICE_CLUSTER` could name a folder for the command, but not for the library | Fixed |
| Just after a partition healed, two nodes warned that a stripe was "gone" from two nodes. Both steps were read correctly at that time and freed within about half a second of the one warning that could be timed | Fixed: a rebuild raced with the free, and a node now warns only if a later attempt agrees |

Two of the checker's own first rules were wrong:

- It required a get to match an acknowledged put invoked before the get. A producer that is killed in mid-put, and
  whose repeat is acknowledged only after the step was read, broke that rule four times in three short runs. An
  acknowledgement now vouches for every attempt with the same bytes.
- It forbade flash bytes in any `filling` step. The status samples showed that all three flagged steps had been
  `incomplete` first. The rule now excuses a step that can have been incomplete, which makes it weak: most steps
  under pressure are older than the one-second fill timeout.

## Runs

On loopback, several at once on a 32-core machine with a load average of about 100 when sampled. Nodes had 64 MiB, and
0 to 128 MiB of flash. The first three rounds each had a run with two parities.

| Commit | Runs | Nodes | Node faults | Calls | Steps read | Violations |
|---|---|---|---|---|---|---|
| Just before d87ce8e | 6 of 150 s, seeds 11 to 16 | 3 to 9 | 277 | 348,586 | 20,748 | The skipped step |
| 57194db | 5 of 420 s, seeds 21 to 25 | 3 to 12 | 683 | 812,132 | 48,188 | The skipped step |
| cb588cc | 4 of 70 s, seeds 31 to 34 | 3 to 7 | 85 | 104,840 | 6,195 | None |
| 75e75f4 | 3 of 420 s, seeds 41 to 43 | 3 to 9 | 388 | 489,116 | 29,105 | None |

On nine virtual machines: seven one-core nodes with 64 MiB of memory and 256 MiB of flash, and two two-core clients.
Faults came about 7 s apart, without waiting for `protected`. They were partitions (one node, one way in each
direction, a node from the clients, and the cluster in halves), pauses of any node and of the leader, power cuts that
drop unsynced writes, capped disks, and jumps of every clock by up to an hour.

| Commit | Load | Faults | Calls | Steps read | Violations |
|---|---|---|---|---|---|
| 280226d | 520 s | 40, with the leader's machine destroyed and replaced, and 6 power cuts (1 also emptied RAM) | 145,472 | 8,657 | The skipped step |
| 75e75f4 | 385 s | 32, with 9 power cuts (6 also emptied RAM) | 133,963 | 7,777 | None |
| 9e09f5e | 445 s | 33, with the leader's machine destroyed and replaced, and 9 power cuts | 128,996 | 7,470 | None |
| cfb621f | 385 s | 28, with the leader's machine destroyed and replaced, and 8 power cuts | 113,580 | 6,624 | None |
| 5058c9b | 225 s | 18, with 5 power cuts | 74,896 | 4,284 | None |

Each build also had whatever edits were uncommitted at the time. No run returned a wrong byte, lost acknowledged data,
hung, or left memory or flash in use.

In the second run on machines, the cluster was never unprotected for more than 6.2 s, which a 6-second partition
explains. In the first it was once unprotected for 82 s, while every disk was capped at 4 MiB/s, flash was nearly
full and faults kept coming. A loss in that time would have been a second one.

That run was not repeated, but two things were found afterwards that made steps in memory wait for flash:

- **A restarted node read and verified all of its flash before it served or voted.** At 4 MiB/s, 256 MiB take 64 s, and
  after 5 s of that the others declare it dead and rebuild its flash from theirs. It now reads one segment, to check the
  format, and the rest in the background. It rebuilds nothing that the scan may yet find. At first the scan came
  before all reads, so a get of a fragment that it had found waited for the rest of it, and did not turn to parity,
  since the node answered pings. They now share the device equally.
- **Repair went oldest step first,** four fragments at a time, so evicted steps came before the newest. In
  `slow_flash_test.cpp` a wiped node had the newest step back after 24.2 s, and with memory first it takes 0.12 s.

Evicted steps still take as long as the device needs, and the status says not protected until they are done.
