# Replicas that differ

## The problem

Each node answers from its own replica, and drops fragments by it. The ledger's costs came from `sizeof`, so two builds could accept
different entries. Nothing would have noticed that, or a flipped bit.

## The choice

Costs are literals, and a test holds them to `mallinfo2`. About once a second while commands flow, the leader logs a request to hash
the whole state. Each voter logs its hash. A node whose hash is not the majority's answers `unavailable`, stops its keeper, fetches a
snapshot from a voter that was right, and applies the feed's newer entries to it.

## Options

| Option | Why not |
|---|---|
| The leader's hash in its pulses | If the leader is the odd one, everyone takes its state, and loses what the others acknowledged |
| A running hash of outcomes | It is cheap enough for every entry, but sees a wrong state only once that has given a wrong answer |
| Hold each answer until the voters agree on it | A second round of the log for every put |
| Reload by the feed's usual snapshot | That is taken only if it is ahead, and the leader is ahead of everyone |

None of these was built.

## What is left

A replica that goes wrong answers from its wrong state until the next comparison: a second, and 0.1 s more for each MiB of the
ledger. While it reloads it may still send its state to a node that is catching up. That node's join causes another comparison.
