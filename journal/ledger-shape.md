# A replica on every node

**Choice.** Every node holds a replica, fed by a tree. Only 3 to 5 vote.

## The problem

Raft gives five nodes the ledger. All the others need parts of it: to wake waiting producers and
readers, to tell a reader where its boxes are, and to know which fragments to drop, spill or rebuild.
Ranks must not talk to the leader, and no node may do work that grows as producers times consumers.

## Options

**Caches and notices.** Non-voters forward requests, cache placements by commit index, and are sent
"opened", "freed" and "evicted" notices; each reconciles its inventory by asking a voter. That is
four protocols, each with its own staleness to get right, and 512 readers' lookups land on five
nodes. Not built.

**Every node a Raft standby.** No new protocol, but the leader then sends every entry to 1,000 nodes,
libraft changes membership one server at a time, and it tells followers of a commit only with the
next append or heartbeat, which would add up to 40 ms to every acknowledgement. Not built; the last
point came from reading its source.

**Every node a replica, fed by a tree.** Chosen. Committed entries go down a tree.
Everything a node needs is then a lookup in its own copy, and the outcome of a command is whatever
the proposing node's own replica computes, so the leader sends no replies at all. Voters take the
feed too, and apply an entry from whichever source has it first.

The cost was known beforehand: every node stores and applies every put's record. At 4,096 producers
that is about 3 MB and a few milliseconds a step. At 131,072 it is 84 MiB on every node, which is why
`--ledger-memory` exists. [scale.md](scale.md) has what it did at 1,000 nodes.

## Decisions that followed

- **No exactly-once layer.** A paused gateway can wake and propose a command long after its client
  has gone elsewhere, so de-duplicating batches would not have been enough. Instead each command is
  idempotent or carries what it expects: an epoch, a generation, an incarnation or a token. Without
  the epoch, a delayed release could free the next attempt's step after a rewind. The simulator
  still found one that I had missed: a delayed attach took a successor's lease.
- **Leases are the leader's soft state.** I first planned sessions in the ledger, bound to gateways,
  with commands for going silent. Gateways now just list the sessions they have heard in their
  heartbeats, and only a verdict becomes a command.
- **Pin before the last seal.** A pin on a filling step costs nothing, and takes a round through the
  log off the path from the last seal to the readers.
- **No admission ahead of the first put.** Step numbers may stride and declarations may change, so a
  guessed next step needs states of its own. It would save one round through the log a step.
- **Status asks every node.** From the ledger alone, `protected` would stay true for five seconds
  after a crash, and a script that waits for it before the next fault would lose data.

## Wrong guesses

- I took metadata for small beside payload. A mesh dealt out in 260,000 runs took nodes of 256 MiB to
  304 MiB. A step whose boxes cannot fit is now refused, and names `--ledger-memory`.
- I had `Next` pass silently over a step that another rank of the group had given up, reasoning that
  all ranks would then yield the same steps. The independent history check flagged it at once: one
  rank sees an error that its peers never do, and an MPI group falls out of step. The ledger now
  remembers who has not been told.
