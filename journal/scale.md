# A thousand nodes

**Problem.** With 131,072 producers on 1,000 nodes, traffic to the leader brought down one leader after another.

**Choice.** Nothing goes straight to the leader. Entries go down a tree, and batches and heartbeats come up it.

The latest figures are [those of 0.2.0](figures-of-0.2.0.md#headroom). This is how it got there.

## The collapse

With 1,000 nodes on 200 machines, 4,096 producers ran at once. 131,072 never finished their first step.
There were 21 terms in under a minute, two voters reached 1.5 and 1.7 GiB under a `--memory` of 640 MiB,
and their control threads were mostly idle. `ss` on the leader showed why: a megabyte queued to each of
dozens of nodes that were not its children.

The feed's rule for a silent parent was "go to the leader". I had thought of one parent dying. But a
parent is also silent when the *leader* is, so a 250 ms hiccup sent every node to the leader at once. It
then owed 1,000 nodes the whole log, its heartbeats queued behind that, it lost the election, and the
next leader inherited the crowd. Meanwhile nodes resent their batches, and each copy went into the log.
The simulator had not seen it, as 99% of its clusters had seven nodes or fewer.

All of these went in together, so I do not know how much each gave:

- A detour goes to a random node higher up the tree, and only rarely to the leader.
- A subscriber has 256 KiB queued at most. The rest waits in one shared list, and one snapshot is sent
  at a time.
- A leader logs a resent batch once.
- The fan-out fell from 16 to 6, and the tree grows from the highest ids, since the lowest start as
  voters and were carrying every entry twice.
- Every control timeout allows 1 ms a node and 10 ms a MiB of ledger. Freeing 131,072 puts or writing
  their snapshot holds a control thread up for longer than a small cluster's election timeout.

The same run then finished in one term, at 5.6 s a step. A staged simulation of 60 nodes now guards it.

## A wrong guess: spacing the batches

The leader's machine was then 97% busy and its thread 26%. I guessed that the cost was 131,072 commits
arriving nearly one to a packet, and made nodes wait 150 µs a node between batches
([the patch](alternatives/gap-between-batches.patch)).

| At 1,000 nodes | No gap | A gap of 145 ms |
|---|---|---|
| Step time, 512 producers | 154 ms | 289 ms |
| Step time, 4,096 producers | 309 and 392 ms | 335 ms |
| 32,768 and 131,072 producers | Finished | Did not finish within 35 s and 160 s |
| The leader's machine | 89 to 97% busy | 88 to 96% busy |

It relieved nothing, and every call that waits for the log paid for it. A process that opens 292 writers
one after another makes 584 such rounds, which is most likely why the large runs did not finish. The
machine was 88% busy even with hardly any load, so much of the cost must be heartbeats and link checks.

## Up the tree

So nothing goes straight to the leader any more. Each node sends its batches and heartbeats to the node
that feeds it, which merges them with its own. A relay keeps nothing and answers nothing: the outcome
comes down with the feed as before, and the node that made a batch sends it again if it does not.

| Question | Choice | Why |
|---|---|---|
| When does a relay send? | A batch at once, then not for 5 µs a node. Heartbeats go along, or at the next 20 ms tick | Without a pause there is nothing to merge. Unlike the gap above, this one is 5 ms, half of what the leader waits between entries anyway |
| Which tree? | One of machines, each with its other nodes under its highest | By ids alone, an entry crossed the network once a node and not once a machine, and with consecutive ids five of the six top relays would share a machine |
| How does a node two levels down learn that its batch died in a relay? | Pulses carry a hash of the way to the leader, and any change sends all batches again | Its own upstream is well, so it would otherwise wait out a timer of over a second at 1,000 nodes |
| A relay that feeds its nodes but cannot be heard? | After 750 ms the leader summons each silent node, which answers directly and takes a detour | Nobody below can tell. Their subscriptions would lapse only after 3 s, when writers' leases had already gone |
| Can a message circle while nodes disagree about who leads? | A node relays only for lower ids | It needs no hop count, which merging would muddle |
| `status` asks every node | Down the tree and back; whoever is missing after 250 ms is asked directly | One survey opened 2,000 connections to one node, each then checked every second for 30 s |

With 16 nodes or fewer every upstream is the leader, so no hop was added. Ten alternating runs of `tiny`
on a busy machine gave 107 to 119 steps a second before and 106 to 124 after, with means of 113 and 112.

Two in five simulator seeds now use a fan-out of 1 or 2, so that even three nodes relay. The first 1,500
found one bug. A leader that was being drained handed over, and was removed before it heard who had taken
over. Until then the new leader had greeted everyone; now it greeted only the top of the tree, and the old
one went on taking itself for its own upstream. Voters are now greeted too, and a node that no longer
hears its own pulses goes back to the tree.

I first had a test bound the leader's messages at 1,000 a second among 120 nodes, a guess. It got 1,570,
from ten senders. Four of those are voters, who acknowledge every entry, so the count follows the rate of
entries and not the number of nodes. The tests now bound the senders, and the messages of an idle relay.

Profiling 1,000 nodes on one machine then showed two passes over all nodes. Every replica looked for the
smallest `--ledger-memory` on every put, which was 19% of its control thread. The leader reviewed every
node each 50 ms, which was about a sixth of its own.

## Opening 292 writers

Each open is two rounds of the log and each close one, and a process that made them one after another
took 35 s at each end of a run. Attaching with the first put would have saved a round, but a rank that
dies before its first put would then never be reported lost. A close that returns early could not tell
its caller that the stream will end. `StartOpenWriter` and `StartClose` change no meaning: calls that
overlap simply share their batches.

## What it gave

The first run on 256 machines was a let-down: 5.9 s a step, against 5.6 before, although the leader's
machine had fallen from 97% busy to 79%. Samples taken each second showed the payload of a step arriving
only once the step before had been freed, and `status` said why: "the ledger is full". The ledger's count
of its memory had meanwhile become a true bound, and 768 MiB did not hold two steps. With 1 GiB they overlap.

| 131,072 producers | A step | The leader's machine, and the median one, by `/proc` | Worst seal to reader |
|---|---|---|---|
| `--ledger-memory 768MiB` | 5.9 s | 65%, 48% | 0.2 s |
| The same for 5 steps, with `status` called in a loop | 7.8 s | 55%, 38% | 0.2 s |
| 1 GiB | 4.1 s | 79%, 62% | 1.3 s |
| 1 GiB, eight commits later | 5.0 s | 67%, 53% | 0.3 s |
| 1 GiB, 980 nodes, each voter alone on its machine | 3.7 s | 37%, 70% | 1.2 s |

The last row is the test of whether the leader sets the pace. Halving its machine's load gained 11%, which
is less than the two runs above it differ. I do not know why they differ; two machines were much busier
than the rest in the slower one. At 1,000 nodes and 32,768 producers a step fell from 2.3 s to 1.1, and with
4,096 from 392 ms to 246.

With 4,096 producers on fewer nodes, steps were slower than in the earlier plot: 848 ms against 321 on 9
nodes, 177 against 126 on 64, and 197 against 158 on 256. Nine nodes have no tree, and their leader's thread
was 15% busy. The machines were other ones, and the data path had changed too. Run alternately on one set of 9 nodes
and 16 rank machines, the old code made 1.16, 1.33 and 1.51 steps a second, and the new 1.63, 1.35 and 1.30. So on 9
nodes it is not the code. The larger two were not compared.

One step in each of two runs took over a second from its last seal to its last reader. I guessed that a
reader's pin had queued behind the freeing of the step before, and made the bench print the delay for each
step. In the next run no step was slow, not even one whose seal fell 0.1 s after such a release. The
other suspects are a replica on a slow machine that lags, and a voter that is writing its snapshot.
[The cost of a put](cost-of-a-put.md) later reproduced it on one machine, and points to the snapshot.

## After the cheaper ledger

With [flat steps, and clients kept off the voters](cost-of-a-put.md), the same sizes ran again on 256 other machines.

| 131,072 producers | Before, two runs | After |
|---|---|---|
| A step, s | 4.1, 5.0 | 1.7 |
| Worst seal to reader in the timed steps, ms | 1,300, 300 | 34; 66 in the run that lost a machine |
| The leader's machine from outside, and the median one | 90 and 73%; 75 and 59% | At most 85, and 69% |
| The largest node, MiB | 765, 701 | 555 |
| Worst stall when a machine is destroyed, and the median, s | 9.1, 3.8 | 5.1, 1.7 |

A step fell about as a put's cost to a replica did, which supports the claim that it set the pace. Machines differ by up to 1.7 times,
so not all of that need be the code. None of 30 timed steps had a slow seal, where two of the five runs above had one. That agrees with blaming the
voters' snapshots, but is too few to prove it. The first step took 817 ms.

## What is left

- Every replica spent about 5 µs on every put, which has since fallen to about a third. Only sharding a step's
  puts over groups of nodes would remove that floor.
- A destroyed machine sends no reset, so its subtree waits out 250 ms and the slack, which is over 3 s at
  this size. That is probably most of the 3.3 s that its loss adds to a step.

## Tidewater on one machine

4,608 ranks and 64 nodes leave 9% of 32 cores idle. Ranks take 43%, data threads 22% and control threads 26%, with no
function above 6%. Since every entry wakes 64 replicas, I tried [fewer and larger ones](alternatives/latency/gaps.patch),
in three rounds on a fresh machine:

| GB/s written | | Of `ocean`, by medians |
|---|---|--:|
| `ocean` | 5.02, 4.68, 5.23 | |
| As it is | 3.26, 2.93, 3.31 | 65% |
| No polling | 3.36, 3.02, 3.21 | 64% |
| Entries 4 times as far apart | 3.22, 3.27, 3.31 | 65% |
| Entries and relayed batches 8 times as far apart | 3.29, 3.41, 3.28 | 66% |
| That, with no polling and a fifth of the audits | 3.30, 3.42, 3.46 | 68% |

None reaches 70%, and the gaps would add 5 ms to every round of the log at this size, so nothing was kept. A rank here
puts half a MiB, in fragments of 64 KiB, and each of those wakes two threads.

I took that last sentence for the cause, and it is not. Fewer and larger fragments changed nothing, and nor did
[anything else](alternatives/latency/one-machine-switches.patch) that a rank or a node does on a timer. The second
column is after [the cheaper ledger](cost-of-a-put.md), on another machine of the same kind.

| GB/s written | First | Second |
|---|---|---|
| `ocean` | 4.73, 4.79, 4.71 | 4.92, 5.11, 5.08 |
| As it is | 2.74, 3.10, 2.78 | 3.37, 3.48, 3.45 |
| Fragments of at least 128 KiB | 2.76, 2.91, 2.67 | |
| Of at least 192 KiB, so a third as many | 2.73, 3.02, 2.81 | |
| No polling for 1 s after a large body | | 3.51, 3.57, 3.43 |
| Clients tick and ping a fifth as often | | 3.52, 3.41, 3.51 |
| Entries and batches 4 times as far apart | | 3.68, 3.32, 3.42 |
| mimalloc | | 3.24, 3.11, 3.16 |
| Those four together | | 3.56, 3.30, 3.55 |
| Replies under 96 KiB copied, not lent | | 3.39, 3.09, 3.27 |

Nothing spills. The profile is flat: waking threads and switching between them is 17% of the machine, against 6% in
`ocean`, and control threads are 20%, against 5%. The rest is the same code as in `ocean`, run from cold caches by 144
ranks a core. What helped in the end was [counting packets](packets.md).
