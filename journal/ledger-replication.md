# Replicating the ledger

The ledger's log lives in memory beside the arena, so that a spill burst cannot delay a commit. A node may
therefore come back with its old log, an older one or none, and killing every process at once must lose nothing.
Plain Raft allows neither: it assumes that a server never forgets.

## Which Raft

The trials (`trials/raft_sim.cpp`, `trials/raft_sim_v0.cpp`) ran 7 hosts with 5 voters, snapshots, and 40 kills,
pauses and partitions a seed. Losing the quorum was not tried.

| Library | Result |
|---|---|
| libraft 0.15, Debian 12's default | 19 of 3,000 seeds crash inside the library |
| libraft 0.22.1 through `raft_io` | Unusable with our own I/O: only its libuv back end fires the callbacks |
| libraft 0.22.1 through `raft_step` | 2 of 3,000 seeds can never change membership again |
| The same, with a membership entry always first in its message | 3,000 of 3,000 pass |
| NuRaft | Not tried: it is in neither Debian 12 nor conda-forge |
| etcd | Not tried: a second service to run, with its log on the disk that spills |

We chose `raft_step`: it does no I/O, so the same code runs under the simulator.

### What the trials missed

Reading the library's source turned up more traps. Removing the guard for any of the first four failed none of
3,000 random seeds, so `script_test.cpp` now plays those races by hand.

| In libraft 0.22.1 | What `libraft.cpp` and `replica.cpp` do |
|---|---|
| A standby that missed its promotion refuses to vote, though a majority may need it | It votes |
| A refused pre-vote echoes the candidate's term, which hides a higher one | The reply carries the higher term |
| A late rejection moves the next index below the match (Debian's build has no assertions) | It is ignored |
| A follower rejects entries from before its own snapshot | They are skipped |
| A membership is filed under the wrong index, and a rollback can go back two changes | The library is told only the newest one, from our log |
| An empty follower is never sent a snapshot that stands at index 1 | We send it |
| The reply to a deposed leader has an uninitialised index | We write that reply |
| Who frees entries and snapshots depends on the path | The library sees only terms and indices |
| A follower not heard between two ticks stops being pipelined | A sliding window: a commit after a jittery idle spell takes 3 ms, not 14 (median) to 43 |
| A follower refuses votes until its own timeout | It stops after 225 ms: failover takes 376 ms (at most 552), not 515 (at most 1,100) |

Several of these write to fields of `struct raft`, so the build accepts only version 0.22. With this much
correction, the library's remaining worth is its election, log-matching and commit rules.

## Restarts: new seats, and refounding

Every process draws a new Raft id, its seat, which starts empty and cannot vote. So no promise is ever forgotten.
The old file is kept as a ghost. When too few seats are left to elect a leader, the most advanced log refounds the
group, after a recovery quorum has renounced the old one. `refounding.h` has the steps. Two options were rejected
without being built: keeping the id, which an older disk makes unsafe, and an operator's recovery command, which
leaves a batch job hanging.

What went wrong on the way:

1. **Shrinking to those who answered.** The first plan made the new group of the granters alone. On paper, two
   coordinators that are each interrupted once go from five nodes to groups of three with one node in common, and
   both can commit. A node that did not answer now keeps its place, under a seat that nobody holds.
2. **Refoundings chased each other**, up to term 2,008 in 30 s. A member that had just been founded still held
   its peers' standings from before, so the new seats looked lost. A standing now echoes the time of its question,
   and older ones are dropped. Without that, 87 of 3,000 seeds never recover.
3. **"All of three" logs was too strict.** If one of three voters never got the first log, a restart of the
   others left the cluster waiting for ever. But an empty node that answers is a known loss, not a possible one.
   An answer from every voter, with logs from a majority, now suffices. A wrong result still takes two bad disks.
4. **One old disk could lose commits**, in 1 of 32,000 seeds. A former voter's log ended while the group had two
   voters and a standby. The other voter came back with an old file, and the two refounded beside the real group.
   We had assumed that a recovery quorum meets the next membership's majority twice; for two voters it does so
   once. There the standby now counts as a voter. A member that learns of a commit beyond its log also saves that
   fact, and no log so short can refound with it.
5. **Backing off after failed elections was not enough** on slow links. The echoed time also gives the round
   trip, which now sets a floor under the election timeout. With round trips of 500 to 700 ms, recovery from a
   restart of all went from 8.3 s (at most 33) to 3.8 s (at most 4.5).

## Four voters

Raft changes one voter at a time, so three become three others by way of four. The simulator lost a ledger there: the
replacement was on the leaving voter's host, that host lost its memory, and refounding asked for three logs of four.

| Option | Verdict |
|---|---|
| Remove the leaving voter first | Not built. Of two voters neither can be lost, so two hosts are at risk instead of one |
| Pass the vote by way of another domain | Not built. With three hosts, that domain then holds the two of four |
| Joint consensus | libraft has none |
| Refound from two logs of four, once every node has answered | Chosen. A commit takes three, so those two hold every one |

The worry had been that one of the two logs is an older copy. That takes bad disks in two domains, as it does with three
voters. The real danger, found on paper, was a neighbouring membership in which the lost host commits without either log:

- **The four have become five.** The two logs do know of the standby, so it must answer too, and if it is ahead it
  coordinates. The same answer is now asked for beside three logs, since three may meet a majority of five only once.
- **The four have become three,** two of them on that host. While three domains are fit, the leader no longer removes
  a domain's only voter if that would be the result. A restart during the move used to cause just that.
- **The four were five, and the change never committed.** Two logs are not accepted unless they show that it did. The
  ledger then stays down, and `docs/guarantees.md` says so. Asking the leaving voter too should close this; it was not tried.

Each of the three new tests in `member_test.cpp` fails without the change. The first wipes the host at every 7 ms of a move.

Six voters had the same fault, and are now avoided within a domain: seed 97367 in [the simulator's journal](simulator.md).

Part of an older weakness is left too. Three logs of four may meet a majority of the next *three* voters only once, and
three logs of an uncommitted four may meet a majority of the five before them only once. Losing a commit that way takes
an old disk, an absent node, and two logs that both missed the commit and never heard of it. Asking for all four would
stall whenever one more node is down during a replacement.

## Figures

Simulated time, with 5 nodes and 1 to 2 ms each way unless stated; 1,000 seeds each, and 200 on slow links.

| From the fault to the next commit, in ms | Median | p99 | Most |
|---|---|---|---|
| The leader is killed | 376 | 519 | 552 |
| Every process restarts | 91 | 100 | 100 |
| Three followers restart | 929 | 938 | 938 |
| One follower restarts (until it votes again) | 404 | 454 | 455 |
| The leader is killed, with round trips of 500 to 700 ms | 6,006 | 12,481 | 16,235 |

`SLUICE_SEEDS=0:100000 consensus_test --gtest_filter='Faults*'` passed, as did 3,200 other seeds under ASan and
UBSan. After the change for four voters, the first 56,000 were run again and pass.
A seed has 3, 4, 5, 7 or 12 nodes and four rounds of kills, restarts, pauses, one-way cuts, lost and
repeated messages, failing writes, drains, and at most one bad disk. As a check on the checker, letting a log
refound without comparing it to the others makes hosts disagree in 1,109 of 3,000 seeds.
