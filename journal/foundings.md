# Telling one founding from another

**Problem.** Nodes that all come back empty found their cluster anew, under the same id and key. Scripts showed this happening beside a
running cluster, whose snapshots and Raft messages then mixed with the new one's, and after a total loss of which no script was told.

**Choice.** A founding has a random id in the ledger. Peers state it when they introduce themselves, and again when it changes, so it costs
nothing for each message. It is also noted outside the ledger, in `node.json` and beside the cluster file. Every cluster of an earlier release
has the id 1, which all of its replicas agree on without a word.

## Options

Only the chosen ones were built, apart from the last row.

| Option | Verdict |
|---|---|
| Use the era | It changes at each salvage, and two replicas of a migrated cluster may be in different ones |
| Only wait longer before founding | It narrows the race, and slows every start. The wait is kept, but only where a note or its absence gives cause |
| List every joiner in the cluster file | Joiners would race to rewrite a file that may be a copy or read-only, and a founding anew would wait for machines that are gone |
| Refuse to found after a note | Nothing is left to protect, and running clients are promised `data_lost`, not a hang. [Chosen later](missing-disks.md), since the folders may only be unmounted |
| Let one founding take over the other's nodes | Both may hold acknowledged steps, and with no note nothing says which came first |
| Put every unknown stream in doubt from the first call | Built first. A reader that came before its writers got `data_lost` for a stream that was new. Six of the first 400 or so simulator seeds failed on that, rightly |

So a stream is put in doubt only on evidence that it had a past: its first step is not 0, or it is closed without any. A reader of a lost
stream whose writers never return gets `not_yet`, with the cause.
A first step of 1 is judged by what follows it, since writers that swap pairs of steps, as some in the history check do, begin so.

A cluster that was stopped with nothing unreleased has no past to lose, and [says so](bugs/new_stream_called_lost.md).

## Two traps

- An empty node listens to both foundings, and may hear one's leader and then get the other's ledger. It would ignore its own leader's lower
  term for good, so it forgets the pulse when its ledger turns out to be another's.
- A second founding that no client has used must not stop the real cluster's writers. Peers say whether theirs has any stream.
