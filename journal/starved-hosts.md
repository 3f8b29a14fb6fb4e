# A thread that waits for a core is not silent

**Problem.** [At full size](where-the-time-goes.md) a rank host is one slow core with 128 processes. Its gets moved their bytes up to 3.8 times with no fault, and after a rack's loss a put stalled for 20 s.
Both came from timers that took a wait for the core for a failure, and then made more work for that core.

**Choice.** Ask the kernel. A late thread that is runnable is waited for, and one that is stopped or gone is left at once. A watcher's own wait for the core counts for nothing.

## How it was traced

A model ran 128 nodes and three hosts of 107 producers and 21 readers on one busy machine, in runs of 128 cells. Each host had 15% of a core. So counts compare well, and times do not.
The switches and counters are in [a patch](alternatives/flow/starved-switches.patch), and [trials/starved.py](trials/starved.py) runs them.

Release 0.6.0 received 2.3 to 2.4 times its bytes, and 1.01 times with a whole core. Of a mean get's 64 MB, 28.0 were needed, 29.3 were fetched for riders that had left, 5.2 were dropped by carriers after a
"standstill", and 1.4 were headers and control. Hedges and rebuilds were nothing. **In all 4,213 strandings the carrier was runnable.**

The last column is how soon riders left a carrier that was really stopped or killed, on hosts with a whole core.

| Design | Times its bytes | Thousands of packets | Stopped; killed, ms |
|---|---|---|---|
| 0.6.0 | 2.23, 2.18, 2.39 | 9.5 to 10.8 | 70 to 107; 71 to 80 |
| A runnable carrier is not silent | 1.18, 1.12, 1.05 | 4.2 to 6.5 | |
| A standstill counts only time awake | 2.34, 2.41, 2.29 | 13.5 to 14.9 | |
| **Both** | 1.03, 1.03, 1.03 | 4.6 to 4.8 | 64 to 101; 79 to 84 |
| A patience of 100 s (of 1 s for the last column) | 1.06, 1.14, 1.11 | 4.4 to 6.7 | About 1,000 |
| Riders count only their own time awake | 1.35, 1.36, 1.31 | 6.4 to 7.3 | 65 to 104; 73 to 79 |
| Three times the longest recent gap | 1.23, 1.07, 1.13 | 4.2 to 7.0 | 206 to never; 104 to 162 |
| At most a sixteenth of the bytes may be repeated | 1.28, 1.15, 1.16 | 4.4 to 8.0 | 65 to 87, but three of nine were waited out; 66 to 89 |
| No load changes hands | 1.47, 1.46, 1.40 | 7.5 to 8.1 | |
| Carriers never drop a load | 2.24, 2.23, 2.12 | 9.1 to 10.3 | |

Counting only time awake fails because the scheduler favours a rider, which sleeps, over its carrier, which works. A learnt patience learns from a stopped carrier, and then waits out the next.

With 24,576 ranks on 192 hosts, the two switches took a typical host's get from 29 to 74 MB down to 28 to 30, where it needs 28. The median step went from 2.9 to 2.3 times the bare one, and the stall hardly moved.
The last hosts still moved up to 58 MB. A few of their carriers were in state `D`, which the trial took for silence.

## What was built

`io::Neighbours::Sight` reads a thread's record in `/proc`, and `io::Vigil` turns that into silence. The simulator has both, with `Starve` beside `Pause`.

| The late thread is | Each look adds | Why |
|---|---|---|
| Runnable | A sixteenth of the period, or the CPU time that it has used | A rider with a core to spare should not wait for ever for a carrier with none, so it leaves after 1.3 s. A thread that runs and shows no life is busy elsewhere |
| Asleep, in state `D`, traced, or unknown | One period, however late the look | A frozen cgroup looks the same, so it cannot be forgiven. But a lock's holder gets the core as often as the watcher does |
| Stopped, dying or gone | Everything | There is nothing to guess. A thread that dumps its core is runnable for minutes, so its flags are read too |

The trial had a cap of 4 s of wall time instead of the sixteenth. That is too long for a rider that is idle, and too short for a host where all are late.

Riders now look every 40 ms and not 20, which halves their wake-ups. A stopped carrier is still left sooner, since the first look that finds no renewal asks.

**Other PID namespaces.** A thread's number means nothing there, but an open descriptor of its record can be read from anywhere. A bell's name has its namespace, and a ring to another one carries that descriptor.
A carrier rings each rider anyway. A bell keeps the last 16, and takes descriptors only from its own user. Hosts with one namespace pay nothing for it. Only a unit test has run this.

| Real processes, runs of 128 cells, a load of 80 to 240 on 32 cores | 0.6.0 | Now |
|---|---|---|
| 128 nodes, 15% of a core: a get's bytes over those needed | 2.09 to 2.54 (3 steps) | 1.02 to 1.05 (10 steps) |
| Its strandings | 205 | 0 |
| Its packets, with other work on the same build | 11,700 | 2,600 |
| 64 nodes, a whole core, a carrier stopped just before it answers (10 times): its riders leave after, ms | | 34 to 68 |
| All other gets have ended after, ms | | 53 to 142 |
| Likewise killed (3 times) | | 33 to 51; 76 to 97 |

## Leases

A keeper whose client's turn had lasted half a second [dialled every voter](renewing-through-voters.md#a-turn-that-is-held), which was 350 of a starved step's 540 new connections. Without those calls a step's puts took 7,200 packets and
0.38 s of CPU, against 12,000 and 0.70. But leases need them. And a keeper that itself got no core [lost the lease](bugs/starved_rank_is_called_incomplete.md).

Now each client names its keeper, and the thread that began its last turn, in [the host's voice](one-voice.md). Any ping of any neighbour carries bare renewals for those whose loop has not ticked for 0.5 s,
if one of the two is runnable, or the keeper has left word. So it costs no packet. A keeper calls the voters only if its word lies untaken or the host gets no answers, and then one calls for all.

| Option | Verdict |
|---|---|
| A keeper makes no calls while the held thread is runnable | Unsafe: nobody would renew |
| It keeps a second connection to its gateway | Doubles the connections. Not built |
| It writes on the loop's connection | The held thread may be in the middle of a frame. Not built |
| Neighbours also speak for a keeper that is blocked | A frozen process looks the same, and must be reported |
| Neighbours speak for runnable ones (chosen) | A stopped, frozen or killed process has no runnable thread, so it is reported as before |

**A wrong guess.** I thought that a client's first second, before it joins the voice, would not matter. 120 starved ranks still opened 204 and 222 control connections, and every call to the voters came from a client that was 0.9 to 1.4 s old.
So a client now joins when it opens a writer, or if its first answer took 100 ms. They then opened 129, twice.

Nobody is spoken for [once its keeper is gone](bugs/neighbours_renew_a_client_that_is_gone.md). A rank is spoken for in this way for 60 s at most, since another thread may get a dead one's number. After 10 s of bare renewals its steps can turn incomplete, as before.

## A put that waits for a dead node

With `--survive rack` no other node fits a stripe. So one traced put left its fragment with a node that was reported silent at 3.6 s. Its patience of 150 ms, counted in time awake, had not run out when the node was declared dead at 6.4 s.
That raised it to the 4 s of a last resort. At 11.4 s it gave up and asked the same node again, since it was now only suspect. At 15.5 s it planned anew, and was stored 0.3 s later.

| Design, with 6 to 12% of a core | The last put ended after, s | Waits that ran out on dead nodes |
|---|---|---|
| 0.6.0 | 16, 43, 50, 24, 4, 47 | 0 to 85 |
| No second ask | 16, 20, 26, 12, 5, 47 | 0 to 106 |
| **Plan anew at the news** | 9, 19, 12, 8, 5, 19 | None |

Both are built. A fragment also leaves a lost node for one that is merely not prompt, and sections of a divided put follow the same rule.

With 32 nodes and a fifth of a core, a quarter of the nodes went silent when 30% of a step's bytes had left. The step's puts took 1.68 s against 1.16 in the step before, and 1.19 against 0.88 when the leader was in that rack. Those are single runs.
The last puts waited for the verdict and for their own turn at the core (0.7 to 0.9 s together), changed their gateway and began anew at the news, and ended 0 to 0.5 s later. None waited for a dead node, or for the election.
A third run, with a sixteenth of a core, met a load of 590 and did not finish. A calm step took 10 s in it, so the trial's 19 s may be mostly plain work. There was no backlog, and none of this has run at full size.

**What it costs large puts.** If another node can take the fragment, nothing. Otherwise the put is sent again in narrower stripes. 0.6.0 did that too once its own patience ran out, so only a node that is reported silent and is back
within that patience costs a new repeat. A try of many stripes that has lasted 4 s still waits for a single silent node, until that is declared dead.

These are simulated puts of 64 MiB at 1 Gbit/s, in ms. A node pauses after 400 ms. The runs with no report stand for 0.6.0, which left the fragment where it was.

| Nodes | Calm | Back after 120 ms: no report; reported after 100 ms | Gone for good: likewise |
|---|--:|---|---|
| 4, so one is spare | 807 | 812; 812 | 812; 812 |
| 3 | 807 | 831; **1,576** | 1,636; 1,576 |
| 6, of which one is down | 672 | 672; **1,219** | 1,279; 1,219 |

A real report takes about 250 ms, by when a client with the least patience has given up anyway. So the bold cases need one that load has made more patient.

## The other timers

| Timer | State |
|---|---|
| Data links, the gateway's silence, calls to the voters, the deadlines' grace | They already counted only time awake |
| Hedges of puts and gets | Wall time, but three times the slowest answer, and after the sockets are read. They repeated about 1% of puts' bytes and none of gets', so they are unchanged |
| Claims on the host's budget | Keeping a runnable rank's claim saved a starved step's puts a sixth of their packets and an eighth of their CPU. It belongs to [combined puts](combined-puts.md) |
| A consultation's 5 s | Wall time. Unchanged, and not seen to run out |

## What is left

- A rank that has no neighbour in its cluster, or only ones in other PID namespaces, still loses its lease if its keeper gets no core for 2 s. So does a host whose ranks are all throttled together.
- A frozen carrier is left after 80 to 120 ms, by arithmetic. That was not run.
