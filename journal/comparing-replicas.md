# Replicas that differ

## The problem

Each node answers from its own replica, and drops fragments by it. The ledger's costs came from `sizeof`, so two builds could accept
different entries. Nothing would have noticed that, or a flipped bit.

## The choice

Costs are literals, and a test holds them to `mallinfo2`. About once a second while commands flow, the leader logs a request to hash
the whole state. Each voter logs its hash. A node whose hash is not the majority's answers `unavailable`, stops its keeper, fetches a
snapshot from a voter that was right, and applies the feed's newer entries to it.

Each replica also folds every command's outcome, and a few of its sums after each entry, into a running hash. Entries and pulses carry the sender's.
A replica that has another stops answering and calls for the comparison above at once, which decides which of the two is wrong.

## Options

| Option | Why not |
|---|---|
| The leader's hash in its pulses | If the leader is the odd one, everyone takes its state, and loses what the others acknowledged |
| Only the running hash | It sees a wrong state only once that has changed a decision, and cannot say who is right |
| Send each entry with the hash that follows it | The leader would have to apply an entry before it sends it, where now all apply it at once. Its own answers would still be unchecked |
| Hold each answer until the voters agree on it | A second round of the log for every put |
| Reload by the feed's usual snapshot | That is taken only if it is ahead, and the leader is ahead of everyone |

None of these was built.

## What is left

A replica that decides differently answers until the next entry or pulse, 50 ms at most, so the answer to that very entry can be wrong. Damage that
changes no decision, as to a placement that only gets read, is found at the next comparison: a second, and 0.1 s more for each MiB of the
ledger. Closing either would take a second replica's word for every answer.

The running hash takes 1.4 ns a command and 8 ns an entry, in a loop of its own at `-O3`, and up to 10 bytes in each entry and pulse. The smallest step takes
over 100 µs, so it was not timed in place.

While it reloads it may still send its state to a node that is catching up. That node's join causes another comparison.

**A tie can go to the damaged replica.** A model tried it in the simulator, by changing one replica's state while another node was down. With
3 nodes the damaged state replaced the sound one in 3 of 6 placements, and with 4 or 6 nodes in none of 42. Two replicas alone cannot show which of them is right. Leaving
a tie unjudged would stop the cluster until the third is back, and that one may take its state from either. It was not built. No signal, partition or fault of a disk
is known to damage a replica so, and it has not been shown on real processes.
