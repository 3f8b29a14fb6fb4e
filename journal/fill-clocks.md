# Whose silence the fill timeout measures

Testers showed the timeout wrong both ways. With 12 s set, a dead rank was reported after 21 s if the leader crashed. With 20 s, it took 35 s if
another node died, and with 3 s, 20 s if another rank went on putting. Meanwhile live ranks that waited for room in a second stream were reported,
and a reader that followed the message's advice gave healthy steps up. The rule since: a rank is late by its own silence, and never while it waits on the cluster.

## Clocks that outlive a leader

Three ways were weighed, and only the last was built.

| Way | Why or why not |
|---|---|
| Every voter times each step by its own clock | A voter that has just restarted knows nothing, so restarting each leader in turn still hides a dead rank. And only the leader hears of leases |
| The leader logs the time | Entries on an idle cluster, and stored fields whose meaning depends on a clock |
| The leader tells the voters the clocks that have run for over a second | Nothing is stored, the message is usually empty, and a restarted voter has it within 250 ms |

A fill's clock is sent with the excuses of its missing ranks already counted in, so the thousands of ranks that are putting need not be listed. A new
leader counts the election as time that passed, but not a longer outage. It blames nobody for its first 2 s, so that clients can reach it.

`FillTimeout` plays six faults, early and just before the timeout, against a dead rank, one that never came, one that is nearly late and one that is held up.
With the hand-over switched off, the first two fail under every fault of the leader. With the 2 s switched off nothing failed, since simulated clients find a new
leader quickly. They stay for loaded machines, where a client may wait seconds for its gateway.

## Who is excused

Having the leader excuse a whole session that waits for room would hide a deadlock. A rank that has skipped a step pins that stream, the cluster fills, and the rank
waits in its other stream for ever, excused. Telling that apart in the leader takes a walk over every later step for each rank. The client already knows which step each of
its writers put last, so it reports them from that step on, and the leader's rule did not change. Writers of the same stream are left out, since one process
may stand for many ranks.

Pings used to report only puts that were running at that instant. A rank that catches up with quick puts was never seen, and the steps ahead of it expired. They now
report every put since the last ping.

## A clock for each rank

Later testers hid a dead rank in two ways: [behind other ranks' puts](bugs/other_ranks_puts_hide_dead_rank.md), if it had no lease, and [behind its client's puts to another stream](bugs/busy_stream_hides_dead_rank.md).
A third wanted [more excuses](bugs/full_stream_blames_ranks_in_lockstep.md), not fewer. All three hold only if a clock stands still where it used to start again. These options were weighed by reading, and those in bold were built.

| Question | Option | Verdict |
|---|---|---|
| How is one rank's lateness recorded? | Expire the step | The next put undoes that, and among thousands of ranks one always comes before a reader is told |
| | **The ledger names one late rank** | Only that rank's return undoes it. One is enough, since the leader then finds the next |
| How does the leader learn of a rank's last put? | From pings | A `sluice put` may exit before it sends any |
| | From a stored field for each rank | Every node would pay for what only the leader reads |
| | **From each entry's unsaved list of changes, and from pings** | A new leader finds who has begun among the step's puts, and inherits their times |
| What does a held-up client say? | Its free time since its last put | A step's clock may start long after that put, as when steps are hours apart |
| | A running total | A new leader has nothing to subtract it from |
| | **How much of a recent window it was held up for** | Reports can be lost or repeated, and thousands of ranks that tell of one wait count once |
| Which puts hold a rank up? | All | A thread that makes quick puts without pause would hide a stopped one, which it did not before |
| | Those of the same thread | A non-blocking put has none, and threads wait for each other |
| | **Those of 100 ms or more, and refused ones, as before** | A refused put counts only for its own time, or until it is tried again |

## What was left

A rank that never opened a writer is still judged by the whole step's silence. Judging it from the step's start would report a program that puts its ranks one after another.

While any node is silent, every lease gains up to 4 s. Giving that only to the clients of that node looked wrong: a client may have just moved to it. One node
that is shunned as silent [now counts only for its own](bugs/k23_silent_node_delays_loss.md).

Ten runs of a separate checker, of two minutes each under partitions and kills, flagged one wait as too long. The killed rank had sealed that step, and the readers were
waiting for a live rank whose put a network fault held up for 4 s.
