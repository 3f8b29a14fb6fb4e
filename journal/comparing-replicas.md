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

## Ties

With one of three voters down, a tie went to the first hash in the log, and a damaged state [replaced the sound one](bugs/k05_tie_goes_to_damaged_replica.md) in 3 of 6 placements. Now nobody answers during a tie.

1. Each voter reads its copy on disk, which is a checksummed snapshot and the entries since, and applies the feed's newer entries. That undoes any damage since the snapshot. It takes memory for a second ledger meanwhile.
2. If the snapshot has the damage too, they still differ, and wait for a third voter.
3. A third that had to take a snapshot from one of them only repeats its word, so its vote says that it is a copy, and counts for nothing.
4. Then only an operator knows which host's memory failed. Once that node is stopped, `sluice recover --accept-loss` lets the other's state stand.

| Option | Why not |
|---|---|
| Keep the last snapshot that all agreed on, so that step 1 always decides | Every node would hold two more snapshots, for a fault that has never been seen |
| Hand out no snapshot during a tie | The third could then never get its vote back |
| End the tie by restarting the node that is trusted | A restart may take the other's snapshot |

A death was first taken for the operator's word, and a restart forgot steps 2 and 3. [Both let the damaged state win](bugs/fault_during_tie_spreads_damage.md), and are fixed.
So is a snapshot that [replaced the sound state](bugs/sound_ledger_replaced_during_tie.md) while all waited.

## Why wrong answers from bad memory cannot be ended

A model wrote this argument, and another has checked it.

1. An answer is right if every bit on its way was. That way ends in places that have only one copy: the gateway's reply before it is sent, and the client's plan after it is decoded. A command likewise has one copy until its entry is
   checksummed, and damage there reaches every replica alike.
2. A check reads its input at one time, and the user reads it at a later one. A bit can flip in between, so any further check leaves a last stretch that is unchecked.
3. The second in which a damaged replica answers could be closed by asking two nodes for every answer and comparing them. That doubles the gateways' work, needs both at one index, and gives no answer while either is slow. By 1 and 2
   it would shorten the exposure, and not end it. It was not built.
4. The bytes of a step are different, since the producer's checksums travel with them to the reader. But a damaged record can still name the wrong place for right bytes.

So Sluice relies on memory that corrects its errors, as the model does. Comparing replicas keeps a fault from spreading or lasting.

**The second reader** agrees that no design ends them, so that sound memory is a condition of use and no bug. But points 1 and 2 prove only that some bytes go unchecked for some microseconds. The second for which a whole
replica is exposed could be closed, as point 3 says, and leaving it is a choice of cost. That second was also misstated: an idle ledger is not compared, so it begins only with the next command. Until then `status`, and
gets of steps that are open already, can be answered from the damage.
