# Replicating the ledger

**Problem.** Raft assumes that a server never forgets, but the log is in memory.

**Choice.** libraft through `raft_step`. Every process takes a new Raft id, and a group that restarts leave without a quorum is
founded anew from its most advanced log.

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
   once. [The electorate](#why-it-is-safe) now takes care of that. A member that learns of a commit beyond its log
   also saves that fact, and no log so short can refound with it.
5. **Backing off after failed elections was not enough** on slow links. The echoed time also gives the round
   trip, which now sets a floor under the election timeout. With round trips of 500 to 700 ms, recovery from a
   restart of all went from 8.3 s (at most 33) to 3.8 s (at most 4.5).

## Refounding while the voters change

Raft changes one voter at a time, and a log does not show whether its last change was committed, or whether another
followed. So the logs that refound have to guess which voters may have committed something that they lack.

We first guessed case by case: a rule for two voters and a standby, another for four, a guard against four becoming
three on two hosts, and a way around six. Each came from a simulator seed ([30820 and 97367](simulator.md)), and each
left a neighbouring case open. Three were known on paper, and `moves_test.cpp`, which strikes around every change of
membership, then showed them:

| Fault | Result with the special cases |
|---|---|
| Two of four voters are wiped just after a change from five | The ledger stays down, for 6 of 10 pairs of domains |
| Four become three; an old disk, an absent node and two stale logs | Committed entries are lost |
| The same while five become four | Committed entries are lost |

| Option | Verdict |
|---|---|
| Also ask the voter that left | Not built. Nothing says when to stop asking, since the commit index is not saved, and it does not help with the change that may have followed |
| Joint consensus | Not built. It would avoid even numbers of voters in a move, but libraft counts votes and commits itself |
| Name the server concerned on both sides of a change | Chosen. A change takes three entries in place of one. The leader sends each as soon as the last commits |

A server now comes by way of *ready* and *promoted*, and goes by way of *leaving* and *demoted*. In those roles it is
*in transit*. One rule replaced all the special cases in refounding.

### Why it is safe

The **electorate** of a membership is its plain voters, and the server in transit if that makes their number odd. The
coordinator has the most advanced log L among those who grant its ballot. It goes ahead if every majority of the
electorate of L's newest membership N includes **two granters with logs**, or one if the whole electorate has granted.

1. A leader changes the membership only after the last change, and an entry of its own term, are committed. So the
   first commit of anything that L lacks is made under N, the membership before N, or one that directly follows N.
2. Those differ only in whether N's server in transit votes. Of the two sets of voters one is odd in number, and each
   majority of the other includes a majority of it. So that commit is acknowledged by a majority Q of the electorate.
3. Q includes a granter with a log. It gave up its seat before it answered, so the commit came before that, and its log
   has the entry unless its disk went back in time. It yields only to a log that is at least as advanced, and by
   Raft's usual induction over terms such a log has the entry. So there is no such commit, before or after.
4. Two coordinators with one ballot would need a common granter with a log, which saves the ballot and grants it once.
5. The founding entry changes seats and no roles. For the next refounding it is an ordinary entry of a new term.

So a commit is lost only if, in some majority, *every* log that answers is older than what its node had acknowledged.
With a node silent that takes two such disks. With none silent it takes a whole majority of old or empty disks. A majority
that is simply empty is seen, and [salvaged](salvage.md). The one exception is a log that no leader ever added to, which is
taken for a founding that was cut short, and refounds once everybody has answered.

A plain standby is not in the electorate. A first version counted it, and an empty newcomer then made two wiped voters
of four look like three of five.

### What the stricter tests found next

- **Two restarts took five voters down to three,** because both old seats were given up before either node was seated
  again. Two wiped disks then took the ledger. The leader now grows first.
- **Two coordinators outbid each other for ever,** in 1 of 30,000 seeds once a disk could be spoiled in the midst of
  other faults. One was a standby whose addition had reached nobody else, so the other never asked it. A member now
  stands back when a longer log asks it to renounce.
- **Two members founded in turn for ever** (simulator seed 17880 at e9a9a8d). Each completed with grants that the other
  had just superseded, and so had the longer log for the next round. A coordinator that sees a longer log now gives way,
  even with enough grants.
- **A voter that had not yet received its first log counted as protection,** in 5 of those seeds.

## When a majority of the logs is gone

Every node holds a replica, so it is tempting to go on from the most advanced one. That alone is not safe. The wiped
voters were a majority, so they may have elected a leader, committed, and answered clients through their own gateways
with no other node hearing of it. To the survivors that is the same as if nothing had happened. Going on as if nothing had would
skip an acknowledged step without an error, or serve a step that had been rewound.

At first the cluster therefore stayed down. It now goes on and says what is lost: see [salvage](salvage.md). We also made
the case rarer: a cluster
of four domains now has four voters, not three. It needs three to commit, but two wiped nodes no longer take the ledger,
which with three voters they did for half of all pairs.

## Figures

Simulated time, with 5 nodes and 1 to 2 ms each way unless stated; 1,000 seeds each, and 200 on slow links.

| From the fault to the next commit, in ms | Median | p99 | Most |
|---|---|---|---|
| The leader is killed | 376 | 519 | 552 |
| Every process restarts | 91 | 100 | 100 |
| Three followers restart | 929 | 938 | 938 |
| One follower restarts (until it votes again) | 404 | 454 | 455 |
| The leader is killed, with round trips of 500 to 700 ms | 6,006 | 12,481 | 16,235 |

Those times are from before a change took three entries.

`SLUICE_SEEDS=0:100000 consensus_test --gtest_filter='Faults*'` passes.
A seed has 3, 4, 5, 7 or 12 nodes and four rounds of kills, restarts, pauses, one-way cuts, lost and
repeated messages, failing writes, drains, and one bad disk a round. As a check on the checker, letting a log
refound without comparing it to the others makes hosts disagree in 1,109 of 3,000 seeds.
