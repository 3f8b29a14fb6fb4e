# Repair at full load

**Problem.** When a node died under a backlog, the step that met the repair stalled for twice as long as the others.

**Choice.** Repair aims for a queue six times shorter than ranks do. A rank's arc of nodes stays where it is when a node leaves.
The keeper remembers which fragments must move, and takes the newest step first.

## The limit

A rebuilt fragment costs the reads of eight. So a node that held four steps costs the others 32 shares of a step, and they are
both ends of that traffic, where a put has one end on a rank's host. On 32 nodes that is more work than a step's puts. It cannot
overlap them for free, and so has to fit between them.

## Each option

32 two-core machines as nodes, and 16 with four cores for 2,048 producers and 256 readers: half of Tidewater, with 1 s of compute.
Readers were held from step 1. A node was frozen during the puts of step 3, and the verdict came just before those of step 6. One run each.

| | Step 6, ms | Steps 5 and 7, ms | Protected after the verdict, s | Audits during repair, ms |
|---|---|---|---|---|
| No fault | 972 | 863, 929 | | |
| As it was | 1,904 | 1,001, 1,205 | 5.5 | 329 |
| A list of what must move, and the newest first | 1,749 | 894, 954 | 6.1 | 157 |
| And no rebuild starts while fragments of puts arrive | 1,380 | 1,090, 1,070 | 5.3 | 139 |
| **Or a shorter queue for repair** | 1,342 | 892, 1,086 | 4.5 | 108 |
| Both | 1,261 | 846, 883 | 4.9 | 193 |
| Both, and three rebuilds at a time | 1,275 | 896, 897 | 5.6 | 167 |
| The pause, and three at a time | 1,326 | 840, 1,004 | 2.6, with a third less to rebuild | 56 |

I had expected the audits to be the cause, since each walked every placement of every step. They took 6% of the control thread, and
halving that changed little. The list stays because that walk grows with the step: it is 8.6 million placements at Tidewater's real size.
No step was freed during these repairs, so the newest-first order gained nothing here.

The ways of giving way differ by less than the noise. The shorter queue is one line and needs no rule for what counts as a burst of
puts, or for how long repair may be paused. [The pause is kept as a patch](alternatives/pause-repair-for-puts.patch). The price of
giving way is that links which are never idle slow repair: during puts a node rebuilt 5 to 15 fragments a second, and about 60 between them.

## What was left

Step 6 kept about 350 ms however little repair sent, so that was not repair. A rank's arc started at a random number modulo the size
of the ring. The verdict took one node from the ring, and so sent every rank to nodes that it had no connections to. The first step of a
run pays about as much. The start is now a share of the ring.

On 64 nodes with both changes, the three steps that met a repair stalled for 1,365, 1,293 and 1,283 ms, against 1,355 to 1,445 before
it. That agrees with the guess, but the arcs were not measured alone: the run that was meant to froze two nodes by mistake, which is
past the parity. Readers then waited until the nodes were thawed, as they should.

## The long tail

With readers taking a backlog, protection took 7 to 13.5 s. I blamed repair's giving way, since the links were then never idle, and tried it without.
These runs had 32 nodes again, so each had twice as much to rebuild as among 64. One run each:

| The verdict comes as readers start on four steps | Protected after, s | All but 3% rebuilt after, s | The next two stalls, s |
|---|---|---|---|
| No fault | | | 3.2, 3.0 |
| Repair gives way | 7.6 | 4.5 | 3.6, 3.6 |
| It aims for the same queue as ranks | 8.5 | 4.3 | 3.6, 4.6 |
| It gives way to puts, and otherwise aims for five times their queue | 11.1 | 5.7 | 4.6, 3.9 |

So that guess was wrong. A count on each node showed some that stood still for 4 s at a time, with up to 20 rebuilds out, from the moment that the readers
freed a step. That step's rebuilds found their sources gone, and then asked the dead node as a last resort, which has 4 s to answer. They were the oldest,
so they held repair's whole window. The keeper now cancels them. Where no step was freed, protection had taken 3.6 s, with the stall unchanged.

## The stall during a catch-up

A put that followed a long lag had waited 8.6 and 12.5 s, and I had put that down to flash. In a trace of such a run on 32 nodes the put took 5.1 s,
of which under 1 s was a wait for room. The rest was its own transfer, beside the readers' on the same hosts. With nothing on flash at all, the first row
above shows the same: 3.2 s against the usual 1.6, which is what equal shares of a host give. Having a backlog's gets give way to their host's puts has not been tried.

## Three failures at once

Before the keeper cancelled those rebuilds, `tidewater-troubled.json` ran three times on 64 machines, with the node frozen by `SIGSTOP`. In seconds:

| Step's stall | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | From the verdict to protected |
|---|---|---|---|---|---|---|---|---|---|---|---|
| First run | 2.6 | 1.9 | 1.6 | 1.7 | 1.3 | 1.5 | 5.6 | 3.2 | 3.4 | 2.3 | 12.2 |
| Second | 3.7 | 3.2 | 2.3 | 2.1 | 2.9 | 2.8 | 6.1 | 2.8 | 1.9 | 2.3 | 13.5 |
| Third | 2.4 | 1.5 | 1.6 | 1.3 | 1.2 | 1.3 | 4.9 | 1.3 | 1.2 | 1.3 | 7.0 |

[The runs at `1a6ffbc`](figures-of-0.2.0.md#repair-under-load) were on other, slower machines, so they do not measure that change by itself. The times come from asking for
the status four times a second, and an answer took up to 2.2 s.

| Run | What repair met | Rebuilt, MiB | On the way | Protected after, s |
|---|---|---|---|---|
| First | Readers on four steps, then a step's puts | 747 | 97% by 4.0 s | 6.8 |
| Second | The same | 808 | 73% by 5.6 s, and over 99% by 8.0 | 9.1 |
| Third | A step's last few puts | 513 | | 2.3 |

So the aim of 5 s is missed under a backlog's reads. Repair ran at about 220 MiB/s on quiet links, and at 110 and 90 beside the ranks. In the first run the last 3% still took up to 2.8 s.

The machines were poor. By `/proc/stat`, the worst rank machine lost a fifth of its CPU to its host in the first run, and a third in the second. I have no
such count for the third run, where 95% of step 2 arrived in 2 s and the rest took 12 more. That run was so slow that my script stopped waiting for step 5, and cut the machine off in step 4.
I gave up an earlier run on another set, where one rank machine lost 374 s of CPU and steps took 13 to 17 s to fill. Four seconds of load beforehand did not show which machines would suffer.
