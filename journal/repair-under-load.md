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

## What is still slow

Steps in memory took 5.9 s to protect in that run. With readers taking a backlog at full speed they took 7 to 13.5 s, since the links
were then never idle. The stall of that step was 3 to 4 s over the usual, with repair giving way, so the readers are the likely cause.
Repair should perhaps give way to puts only. A node cannot tell whose queue it meets, but the pause above can, and it was not tried in this case.
