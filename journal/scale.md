# A thousand nodes

The current figures are in [performance](../docs/performance.md#headroom). This is how it got there.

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

## What I would do next

Send batches and heartbeats *up* the feed's tree, merging them on the way, so that the leader hears from
six nodes and not a thousand. Then have one command attach or close many writers: at this size that takes
35 s at each end of a run. Past that, each replica's 7 µs a put is the floor, about a second a step, and
only sharding a step's puts over groups of nodes would lower it.
