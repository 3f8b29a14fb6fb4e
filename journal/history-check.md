# Checking the promises from outside

**Problem.** The simulator cannot see faults in real sockets, disks and processes.

**Choice.** Real clients record a hash of every cell that they put or get while nodes fail, and a separate checker holds that
history to the promises.

The simulator fakes sockets, disks and processes, and its checks share the authors' assumptions. The
[history checker](../tests/history/README.md) was first written without reading the implementation: only the promises, the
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

## Widening the load

The first load cut every step afresh, into few boxes, wrote steps in order and never discarded one. Its faults took one
node. So it missed most of what the client later gained. The additions were again written from the manual alone.

- **Discards.** A rewind makes a step number mean two things, and producers that are separate processes would have to
  agree on which attempt they are in. One process that plays a whole stream needs no such agreement, and its record is
  checked against a sequential model. The price is that its ranks never die.
- **A load can pass without reaching the code it was written for.** The first steady streams passed at once. Reading the
  client afterwards showed that a plan is reused only for a get without holes, and a quarter of the tiles were holes.
  With most holes gone, counters in a throwaway build showed 498 reused plans and 1,119 that came with the open, in 40 s.
  The huge stream had 22 puts and 12 gets divided among threads. A planted bug, which reuses a plan across a hole, fails
  the 25-second run 8 times.
- **Believing the status.** Faults now take as many domains as `losses_covered` says, and one kind takes more the moment
  `protected` returns.

| Finding | Outcome |
|---|---|
| With a full ledger, `OpenWriter` returned `backpressure` after 1 ms of an 8 s timeout. `Declare` shared the fault | Fixed. No check saw it: the count of answers did. There is now a check |
| A get can succeed after another client's abort, retirement or rewind, with the bytes of the attempt that it opened | Harmless, and now in the manual |

One more of the checker's own rules was wrong. It let a reader hear of a rewind once, but a rewind that timed out had
taken effect, and so had its repeat. The reader was rightly told twice.

Under ThreadSanitizer the usual streams ran for 60 s with no report. The huge stream was too slow there to be of use: one
step was read in 100 s, and two puts were flagged as overdue, with the recorder's own clearing of their memory inside the
timed call. That is now done outside it.

## Checking changed tests

Every change to a fault test between 8528940 and 12b0675 was checked independently.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| Seed 81480 | No. The status was, and it was the status that changed | Yes: the script still takes two domains whenever it says protected |
| The simulator's checker excuses flash that is still being scanned | Yes, once the scan ran in the background | **No.** It also excused a fragment that a running node dropped after any failed read. It now excuses only what a restarted process has yet to find |
| Two sweeps that wipe domains every 7 ms of a vote's move gave way to `moves_test.cpp` | No, they still passed | **No.** The new one strikes only around changes of membership, with hosts unfed. The sweeps are back |
| Four voters may now refound without a plain standby | Yes: a standby must now be named ready before it can vote | Yes. Leaving a ready server out of the electorate fails `Moves.FromFourVotersToFive...` |
| A forged layout under a known digest is ignored, not refused | Yes: tilings now keep their layouts | **No.** Its point was that a restored replica decides alike, which it asserts again. The fuzz corpus still expected the refusal, and failed |
| The storm spoils a disk in every round, amid other faults | No | Stricter |
| The ledger is salvaged where it stayed down | The behaviour changed | Yes: a salvage fails any run that did not wipe a majority, and the new excuses apply only after one |
| The ledger's size in `rank_sets_count_against_the_ledger`, a second's wait in `flash_test.cpp`, four voters on four nodes, draining the last founder | The behaviour changed | Yes |

Running 20,000 seeds with the stricter checker failed one, 6047 at bb12ecc, for another reason. After a restart of all,
the voter that has to refound knew only the addresses in its snapshot and in the cluster file, and of nodes that called
it. An empty voter that had joined since calls only on listed nodes, and the coordinator had just been taken off the
list. A node that seeks a leader now names those that it cannot reach, and the listed nodes say where they are.

## Runs

On loopback, several at once on a 32-core machine with a load average of about 100 when sampled. Nodes had 64 MiB, and
0 to 128 MiB of flash. The first three rounds each had a run with two parities.

| Commit | Runs | Nodes | Node faults | Calls | Steps read | Violations |
|---|---|---|---|---|---|---|
| Just before d87ce8e | 6 of 150 s, seeds 11 to 16 | 3 to 9 | 277 | 348,586 | 20,748 | The skipped step |
| 57194db | 5 of 420 s, seeds 21 to 25 | 3 to 12 | 683 | 812,132 | 48,188 | The skipped step |
| cb588cc | 4 of 70 s, seeds 31 to 34 | 3 to 7 | 85 | 104,840 | 6,195 | None |
| 75e75f4 | 3 of 420 s, seeds 41 to 43 | 3 to 9 | 388 | 489,116 | 29,105 | None |

With the wider load and faults, a few at once:

| Commit | Runs | Nodes | Faults | Calls | Violations |
|---|---|---|---|---|---|
| fbd4e56 | 2 of 200 s; one with a ledger of 6 MiB, one with the huge stream | 5, and 18 on 6 hosts with two parities | 103 | 328,705 | None |
| 44f910b | 4 of 240 s; one without flash, two with two parities | 3 to 5, and 24 on 8 hosts | 229 | 622,492 | None but the wrong rule about rewinds |
| 12b0675 | 2 of 170 s; one with a ledger of 6 MiB | 3 and 6 | 81 | 309,490 | None |

A fifth run at 44f910b did not finish: two paused consumers died of SIGHUP in the second that the shell which had started
the run ended. Its record broke no other check. The run without flash repeats its seed.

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

### With the wider load

Seven two-core servers and two four-core clients. Each run had a fixed list of faults about 12 s apart: partitions (both
ways, one way in each direction, the cluster in halves, a client machine), power cuts that empty RAM, pauses of a machine
and of the leader's, a capped disk, two jumps of every clock, a kill of the leader and of every node, and a machine
destroyed and replaced. With two parities, power cuts took two machines at once, and one came with the destroyed machine.

| Commit | Nodes | Load | Calls | Steps read | Longest unprotected | Violations |
|---|---|---|---|---|---|---|
| 9ca9006 | 7, one parity | 310 s | 161,595 | 8,263 | 6.2 s | None |
| 12b0675 | 21, three to a machine, two parities, with the huge stream | 300 s | 135,914 | 6,963 | 8.6 s | One put that took effect was answered `already_freed` |
| 0fdc578 | 21, as above, with the same load and faults | 300 s | 152,054 | 8,033 | 7.2 s | None |
| 0fdc578 | 7, one parity | 300 s | 158,487 | 7,953 | 12.2 s | None |

In that put's half second a machine was paused. The seal counted, both readers opened and released the step, the one
whose get touched its cells got its bytes, and the put then failed. No byte was wrong or lost, but the producer was told
that it had come too late. The short run in the test suite had shown the same answer minutes before: the client repeats
the put through another gateway, and a ledger that is short of memory has by then forgotten the freed step.

The manual allowed that answer for a forgotten step, so the checker could have been relaxed. But a model would stop on it,
over a fault that should cost only time. A rank's calls are in order, and a step is freed only after its seal, so only
its last seal can be in doubt. The ledger now keeps a 64-bit mark of each participant's last seal, for 66 bytes, and a
client that finds its step forgotten asks whether the mark is its own. I first put that question in the gateway, for
tiny puts; asked by the client, one piece of code covers every size. The mark leaves out the declaration, and its list
grows without a check for room, by at most 4% of what a step may take.

### With lent pages

Puts now lend long runs of the caller's memory to the kernel, and encode a contiguous put before it has room. The
`contiguous` stream puts each tile by itself, from one run. Under `strace`, one of its producers made 3,127 calls of
`vmsplice` in 8 s, and one of `large` made 1,107.

That was not enough. The case to fear is a node that is sent lent pages after the caller has overwritten them. A
throwaway build counted fragments that failed their checksums on arrival, and found none in 120 s with 37 faults, of
which four were pauses. With 65 short pauses in 60 s it found 51. So a new fault pauses its victims six times in a row,
and a usual run of 240 s now has 61 such fragments. These three runs broke no promise either.

On loopback, beside other runs and at times the simulator:

| Commit | Runs | Nodes | Faults | Calls | Contiguous puts of 768 KiB or more; unacknowledged | Violations |
|---|---|---|---|---|---|---|
| 2eb9cb3 | 7 of 240 s, seeds 101 to 107, with each variant in the README | 3 to 32 | 432 | 1,035,351 | 20,657; 2,450 | None |
| 8ead0b5, with the new fault | 4 of 240 s, seeds 111 to 114; one with the huge stream | 3 to 9, and 35 on 7 hosts with two parities | 190 | 775,217 | 17,147; 2,171 | None |
| 50509ed | 2 of 150 s, seeds 131 and 132 | 9, and 35 as above | 73 | 285,099 | 4,639; 583 | None |

On seven three-core servers and two five-core clients, at 8ead0b5. Each run had four partitions (two of them one way),
a slow link, a lossy one, 42 s with every server's link capped, single and repeated pauses, a pause and a wipe of the
leader's machine, a kill of every node, and a machine destroyed and replaced. Power cuts emptied RAM. Each loss waited
for `protected`. With two parities, four of the losses hit two machines at once, one of them by a pause.

| Seed | Nodes | Load | Faults; power cuts among them | Calls | Steps read | Longest unprotected | Violations |
|---|---|---|---|---|---|---|---|
| 121 | 7, one parity | 350 s | 17; 3 | 257,624 | 13,066 | 9.7 s | None |
| 122 | 35, five to a machine, two parities, with the huge stream | 390 s | 22; 7 | 262,629 | 13,905 | 29.8 s | None |

The 29.8 s followed the loss of two machines, one for good, with about 500 steps live and the fullest node's flash at
about 200 of 256 MiB. [Below](#the-two-long-unprotected-spells) is what its record shows.

`ALongLinkFillsToo` had been given windows of 4 MiB after it failed with 512 KiB. The test was right: it allows 380 ms,
and took 440 with the pacer and 360 with the pacer bypassed. The pacer was [changed](pacing-replies.md#long-links) and
the test restored. With the larger windows, one of seven later passes had also gone over, at 382 ms.

### On long links, with the changed pacer

One run on the same kinds of machine, at d723707, which has the pacer's change (471c1f0). Every link to a server had a
round trip of 20 ms from second 19 to 222, and each server was also capped at 200 Mbit/s from second 91 to 150. Each
loss hit one machine and waited for `protected`. Traffic went through tunnels that use the machines' own cores.

| Seed | Nodes | Load | Faults; power cuts among them | Calls | Steps read | Longest unprotected | Violations |
|---|---|---|---|---|---|---|---|
| 141 | 7, one parity | 240 s | 9, apart from the links; 4 | 76,586 | 4,119 | 35.3 s | None |

| Second | Fault | Links | Unprotected, as the first client machine saw it |
|---|---|---|---|
| 8 | Power cut, RAM emptied | Plain | 2.4 s |
| 32 | Eight pauses of 0.5 s | 20 ms | Not seen |
| 53 | Power cut, RAM emptied | 20 ms | 5.8 s |
| 72 | One machine cut off for 7 s | 20 ms | 7.0 s |
| 109 | Power cut, RAM emptied | 20 ms, capped | 10.9 s |
| 127 | Pause of 4 s | 20 ms, capped | 1.7 s |
| 152 | One machine unheard for 6 s | 20 ms | 5.8 s |
| 177 | The leader killed, its RAM and disk wiped | 20 ms | 35.3 s |
| 226 | Power cut, RAM emptied | Plain | 2.4 s |

### The two long unprotected spells

Both followed the loss of a disk while most live bytes were on flash. Neither broke a promise: the manual says that
evicted steps take as long as flash needs. But a further loss in that time might not have been covered.

The status samples show:

| | Seed 122, 29.8 s | Seed 141, 35.3 s |
|---|---|---|
| Lost | One machine of five nodes for good, and another's RAM | One node's RAM and disk |
| Who rebuilt | The other nodes, from about 6 s after the loss, when the five were declared dead | The node itself, restarted after 1 s |
| Steps live at the loss | 487, with 1,945 MiB in memory and 3,233 on flash | 225, with 256 MiB in memory and 1,357 on flash |
| Their bytes in memory | 304 MiB about 6 s later, and 2 MiB after 18 s | None after 20 s |
| Still live when protection returned | 98 steps, all on flash | 115 steps, all on flash |
| Links | No sign of a delay or a cap | 20 ms, no cap |

- With seed 122, the list of link conditions was not kept with the record. The median tiny put took 9 to 13 ms during
  the spell, as in quiet times, against 35 to 79 ms in the minute that looks capped. The replacement machine started
  about 16 s after protection had returned. Later in that run, two machines lost power but kept their disks, with
  2,858 MiB on flash, and the spell was 9.5 s.
- With seed 141, the wiped node went from empty to about 245 MiB in those 35 s, or 7 MiB/s.
- In both, consumers freed many of the steps meanwhile. With slower consumers there would have been more to rebuild.

Neither the record nor the nodes' logs count rebuilt fragments. [Repair's pace](repair-pace.md) reproduces both spells, and
gives their likely causes and the fixes.

### With dropped opens and writers

The load now drops and interrupts opens, drops writers, and has a `wide` stream of 32 MiB arrays. This check took three attempts,
and the first two ended before any history run did:

| Commit | Finding | Outcome |
|---|---|---|
| de5ba19 | Simulator seed 40070 failed: a [repair was stuck](repair-pace.md#a-repair-that-never-ended) on a node that was fuller than the ledger knew | Fixed in 0bf2a7c |
| 0bf2a7c | That fix could crash every node, if an `Evict` shared an entry with a later `Pin` or `Release`. Found by reading, and shown by a unit test | Fixed in f2e7e79 |

At f2e7e79, simulator seeds 1 to 100,000 passed. Each run below was made once, with 130 s of faults, on one 32-core machine.
The first six ran side by side, and beside the simulator. Nodes had 64 MiB and one parity unless the table says otherwise.

| Seed | Nodes | Flash a node | Faults | Calls | Longest unprotected | Violations |
|---|---|---|---|---|---|---|
| 201 | 5 | 128 MiB | 29 | 105,270 | 12.7 s | None |
| 202 | 7 of 256 MiB, with the wide stream | 256 MiB, filled | 28 | 121,050 | 12.5 s | None |
| 203 | 5 in network namespaces, with links of 400 Mbit/s and partitions | 128 MiB | 23 | 52,818 | 9.1 s | None |
| 204 | 7, two parities | 128 MiB, filled | 33 | 108,695 | 15.2 s | None |
| 205 | 5 | None | 35 | 107,515 | 8.6 s | None |
| 206 | 5 | 32 MiB, filled | 34 | 106,501 | 6.7 s | None |
| 207 | 5 | 16 MiB, filled | 43 | 136,676 | 7.4 s | None |
| 208 | 4 | 32 MiB, filled | 32 | 143,686 | 6.0 s | None |

"Filled" means that some node's flash was full in some sample. A spell runs from one protected sample to the next, so it can span
several faults. The 15.2 s overlap four.

The two fixes were also read together. An asked eviction is now decided in admission, after an entry's last command, and nothing
in admission opens, frees or resumes a step. No test lost strictness. But few tests reach the asking. Seeds 207 and 208
used a throwaway build that logged each asked eviction that was granted, and had none. Seed 40070 has one in that build,
so it passes through the fix. No test in `ctest` asserts that a keeper asks.

## Joins, drains, salvage, lost producers and strided memory

The promises were listed afresh from the manual and set against the checks. Missing were joins and drains, salvage,
everything about `producer_lost`, whom `incomplete` names and how early it may come, strided memory, queue limits and resident
size. This time the warden and the wording of the errors had been read first, so these rules are less independent than the others.

- **Timing needs calm.** A dead producer must be reported within its lease, but each election restarts the lease. Under the usual
  faults a 60-second run has few deaths or none with a healthy cluster throughout. So there is a `calm` fault, and a short run with no other.
  In all the runs below, waiting readers that were not paused heard between 0.32 s before and 0.29 s after the lease's end, counted from the death.
- **A troubled cluster excuses a false `producer_lost`,** since a client that is cut off is silent. Six records with 1,633 such answers
  were checked again without that excuse, two of them with partitions, and passed. No node fault made a live producer look lost.
- **Salvage has a role of its own.** The usual ranks would all have to agree on a checkpoint. One process needs no agreement, as with
  discards. The record cannot say on which side of a salvage an overlapping call fell, so each call has a least and a most number
  of salvages behind it. The process mostly waits a moment after its first `data_lost`, so that its probes have only one right answer.
- **A block's noise and hashes ignore its layout.** So the old rules about bytes cover strides, and a repeat from another layout must agree.

### Findings

| Finding | Cause | Outcome |
|---|---|---|
| A stream's only producer died between steps. Its readers got `producer_lost`, and 0.3 s later `not_yet`. The producer returned and repeated its last step, which both readers then got a second time. There were 13 streams, with default options | A stream with no step and no live writer counted as finished, and was forgotten when another stream's step was short of ledger for a moment. The manual allowed that, but it breaks promises 3 and 5. The older streams always had a step or a live writer | Fixed in 68a9df8 |
| `sluice drain` waited to its timeout, saying that a node was still leaving | The node had been removed, killed and started again between two looks, and had joined anew | Fixed in 8880ed1 |
| Nodes of 64 MiB peaked at 65.2 to 67.9 MiB, in five runs with drains. With losses alone the peak was 61.2, and with no fault 58.7 | Each thread's heap keeps its own high-water mark. Drains make a node repair often without killing it | Fixed in f9a8252: at most 61.6 MiB in the same kinds of run |

The load was wrong once. Drained to three nodes, a cluster rightly refused a step of 32 MiB as `too_large`. A step now stops at seven
times the stream's array size. Two of the new faults were wrong at first: `remove` needs the node to have been declared dead, and a
drained node that was restarted deletes its files from its new process.

### Planted bugs

Each new rule rejects a doctored record, but that does not show that the load reaches it. So seven bugs were planted in a throwaway
build, and run against runs no longer than the test suite's. Three passed at first.

| Bug | At first | What changed |
|---|---|---|
| A writer's lease lasts 20 s | Caught | |
| It lasts 1 s | **Missed.** The producer died within a second of its attach, which was too short to count as having been heard | An attach begins a lease |
| After a salvage, a new reader is not told of a gap | **Missed.** Few restarts had both a gap and a new reader | Both are more likely. Caught once in 8 s, so only just |
| After a salvage, a new writer needs no rewind | Caught | |
| A get into transposed, reversed memory skips a column | Caught | |
| A drained node is removed before its data has moved | **Missed.** Repair rebuilt the data before the next fault | A loss follows the moment that a drain returns. Two gets gave `data_lost` |
| A drained node keeps its files | Caught | |

### Runs

On one shared 32-core machine, up to five at once, each made once. Nodes had 64 MiB unless the variant needs more.

| Commit | Seeds | Faults | Nodes | Calls | Violations |
|---|---|---|---|---|---|
| Before the fixes | 3, 6, 31, 32 | 49 salvages | 3 to 9 | 46,773 | None |
| Before the fixes | 4, 5, 7, 9, 33, 34, 35, 41 | Joins and drains, 50 to 60 s each | 3 to 12 | 460,851 | Those above |
| Before the fixes | 21, 22 | All kinds, in network namespaces with links of 400 Mbit/s and partitions, also during drains | 5 | 53,871 | None |
| d294128 | 51 to 54 | Joins and drains, 60 s each | 3 to 12 | 216,089 | None |
| f19e9b1 | 55 to 57 | 44 salvages, between crashes and drains | 3 to 20 | 21,864 | None |
| f19e9b1 | 23, and 61 to 64 | Losses in namespaces; all but salvage with the huge and wide streams, a full ledger and 32 nodes | 5 to 32 | 110,115 | None |
| 68a9df8, with all three fixes | 24, and 71 to 76 | All kinds. One run in namespaces, and three on two cores each | 4 and 5 | 281,192 | None |

The [README](../tests/history/README.md#what-is-checked) lists what is still not checked. None of this ran on separate machines.

## Thirty runs at bfe024a

On one shared 32-core machine, two to four at once, with 50 to 90 s of faults each, most after a phase of salvages. Each was
made once, and no rule was changed. The counts leave out `calm`.

| Seeds | Runs | Faults; salvages among them | Calls | Violations |
|---|---|---|---|---|
| 210 to 236, but for those below | 22 on loopback, with 3 to 32 nodes and each variant in the README | 541; 72 | 1,531,000 | Seed 222 |
| 211, 218, 223, 227, 232, 240 to 242 | 8 of 5 nodes in network namespaces, with links of 400 Mbit/s and partitions | 142; 24 | 214,874 | Seed 232 |

- **Seed 222 broke `salvages_lose_nothing_in_silence`.** A reader was opened before a salvage, and
  its first `Next`, after the salvage, was cancelled. The stream was then rewound past a lost step. The reader got `rewound`, then
  `data_lost`, then the new step. It missed nothing, but the manual gives a reader from before those two in the other order.
  The cancelled call had learnt the new epoch, and a gateway checked the epoch before it looked for a gap. A staged test
  reproduced that. Allowing both orders would have weakened the manual and the rule, so the gateway now reports the gap first.
- **Seed 232 broke `nodes_come_and_go_as_asked`, through the script that drives the namespaces.** It started a removed node
  again, which joined anew. `sluice up` leaves such a node down. Seeds 240 to 242 ran with the script corrected, and replaced four nodes.

## Seven runs at 634ba72

Seeds 222 and 300 to 305 ran once each, one at a time, on 4 to 9 nodes, 300 and 303 in namespaces: 302,552 calls and 173 faults, 66 of them salvages.
Six passed. **Seed 303 broke `incomplete_waits_for_the_timeout`**, 0.50 s after an empty put with no seal. The rule counts that put, but the manual
restarts the 1 s timeout only for bytes, and the last acknowledged ones were 1.39 s old. So the rule was wrong.
It now leaves out puts with neither bytes nor a seal, and a test holds it to every other put. The same record then passes.

## Fifty-five runs after repair got its share

Each ran once, for 90 s of faults and 15 of salvages, most with joins and drains or losses on nodes of 64 MiB. Those peaked at 61.6 MiB.

| Commit | Seeds | Faults | Calls | Violations |
|---|---|---|---|---|
| 0a1d72d | 401 to 427, four of them in namespaces | 792 | 1,858,421 | Seed 409 |
| 97eb202 | 501 to 519, and 409 | 702 | 1,513,364 | Seed 515 |
| 64abf0d | 601 to 608 | 289 | 565,241 | Seed 601 |

- **Seed 409 broke `calls_keep_their_timeouts`, through the recorder.** It stamped a get of 311 MiB after checking its bytes: 5.3 s, for a
  call of 0.22. A consumer now stamps the return first.
- **Seed 515 broke `readers_hear_of_missing_producers`, and this was not fixed then.** Rank 0 wrote step 89 before 88, while the others ran on
  to 99. Its put waited 26 s for room in the ledger, and 88 waited for it, until readers gave 88 up. Nothing was lost. The likely cause
  is that later steps had used the [quarter for steps written ahead](ledger-memory.md#refusing-without-deadlock): the hold can be
  reproduced that way with no fault. Letting 89 pass the quarter could leave 88 without room. Keeping half of the quarter for the step
  next in line would halve how far ranks can run ahead of a late one. Neither was built. A stream's second step [may now borrow](bugs/k34_out_of_order_stalls.md).
- **Seed 601 broke `salvages_lose_nothing_in_silence`, and this is not fixed.** After a rewind, two calls of `Next` were cancelled, and then
  came a salvage. The reader got `rewound`, which its client had saved, and then `data_lost`. It missed nothing, and that is the order in
  which they happened. The manual now says so. The rule still demands the loss first, so it can fail this way again. To meet it, the
  client would have to ask the cluster before it reports a saved rewind.
