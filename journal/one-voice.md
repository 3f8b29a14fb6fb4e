# One voice for a host

## The problem

At full size, [idle ranks took a third of the packets that a slow host could move, and with keepalives all of them](where-the-time-goes.md).

I counted on one emulated host with 128 writers, 4 readers and 16 nodes. `bench/hosts.sh` ran a mesh of 256 KiB a rank with 28 s of compute in each step, and a packet socket on the host's switch port sorted what passed.

| Packets a second while the model computes | Before | After |
|---|--:|--:|
| Pings and their answers | 548 | 75 |
| Bare acknowledgements of those answers | 274 | 38 |
| Keepalives on 680 data connections | 270 | 0 |
| All | 1,090 | 113 |

The first two rows are the voice's gain, and the third is that of rarer probes. Keepalives came as one burst of 2,700 packets, 10 s after each step, and would recur every 10 s. They grow with ranks times nodes.
Of what is left, about 50 are the four waiting readers' and the status calls', and 48 are each rank's own ping every 8 s.

## Keepalives

Nothing waits on an idle data connection. A client watches a link itself as soon as it asks something, and gives up after 100 ms. A node counts the stalls of each transfer, and closes idle connections when it needs their places.
So both ends now probe after 200 s, which is just soon enough for firewalls that forget a connection in four minutes. A vanished host's idle data connections stay on a node for that long, where it was 30 s.

Control connections keep their 10 s, since a node counts its clients by them. Their pings come sooner, so no probe is sent.

## Leases

| Option | Verdict |
|---|---|
| Ping less often | Leases would have to be longer, so deaths would show later. Not built |
| One process holds the host's control connection | Every call would pass through a process that the job may stop or kill. Not built |
| Pings ride in a `Line`, as gets do | That needs two rings and several timers for each ping. An idle client's loop turns only every 250 ms, so it would cost more wake-ups than it saves packets. Not built |
| A host's ranks choose one gateway, whose answer then holds for all | 192 hosts on 128 nodes would leave a fifth of the nodes with no client, and some with four hosts. Not built |
| Ranks leave word in shared memory, and any of them speaks (chosen) | It needs no new wake-up, thread or election |

At each tick, a client that has no call and nothing to report writes the time in its slot. The first to tick 125 ms after the last speaker takes the fresh words along in its own ping, to its own gateway.
When a node with a leader has answered, it marks them. A client whose mark is 300 ms old pings as it would alone. So nobody is renewed who has not just run, and a speaker that stops costs one late ping.

A quiet rank no longer tests its own gateway twice a second. So the speaker also leaves a hash of the map's version, the list of shunned nodes and the voters. A rank that has another pings at once.
In the simulator all ranks have left a paused gateway within 1.2 s, and their next put takes under 50 ms.

Fewer than eight idle clients send less by themselves, and do so. A client joins only after a second of idleness, so short commands share no memory.

### What it costs

- A word waits for the next speaker, so the last renewal may come just after its rank has died. In ten seeded runs the latest verdict came after 2,292 ms, against 2,220 for ranks that ping alone.
- A cut between one host and one node, which no other node sees, shows at the host's next ping to that node. That takes about 8 s over the number of its ranks that use the node, and was half a second. See below.
- The leader hears of an idle client four times a second, not twice. Each time is 8 bytes.

### Wrong guesses

- *A reader's ping is empty while its pins do not change.* The leader ends a stray pin only after an unbroken run of lists without it. So a client that has ever pinned a step pings for itself.
- *Leaving word every other tick is enough.* A rank learns only at its next tick whether it was spoken for, so the gap could have reached 750 ms. It is 550 at most.

### A cut that only one host sees

At first each rank pinged its own gateway 8 s after its last ping. Ranks put together, so those pings came together too, and for 8 s the host tried only its speakers' gateways. A put in that time met every cut node in turn, with a patience that doubled.

Now each rank has its own moment in the 8 s. One that leaves a silent gateway notes that in the shared memory, and all others then try theirs.

| The slowest rank's put, in ms | Each pings alone | As first built | Now |
|---|--:|--:|--:|
| 48 processes, 3 of 6 nodes cut 3 s before, 16 bytes a rank (two cuts) | 33, 45 | 1,833, 189 | 30, 36 |
| The same with 64 KiB a rank, which meets the cut on data links anyway | 1,104, 1,135 | 1,827, 1,143 | 1,172, 1,119 |
| 64 simulated ranks, 4 of 8 nodes cut 4 s before (worst of six seeds) | 1 | 4,720 | 1 |
| The same, 1 node cut 2 s before | 1 | 225 | 1 |
| The same, 1 node cut 1 s before | 1 | 225 | 225 |

An idle host of 128 simulated ranks sends 379 pings in 16 s, where it sent 324, and would send 4,096 with no voice.

Trying every gateway twice a second would close the last row too. It was not built: 128 ranks use about 80 of 128 nodes, so most of the gain would go, to save one wait of 0.2 s that a large put has anyway.

### On real processes

Two runs with 30 ranks shared a host, with a fill timeout of 2 s. No rank was called lost while half of them were stopped again and again, the leader was paused, killed or cut off with a minority, a node could hear but not talk, or the host was cut off from three of five nodes.
A stopped rank was lost after 2.2 s, and taken back when it ran again. When half were killed, just those were lost, from 2.0 s on. A rewind reached every quiet rank.

## What is left

Since then, [ranks that put and wait share the voice too](control-packets.md). This is how it was before.

Ranks that wait for an answer still ping their own gateways, 4 to 20 times a second, since that is how a dead gateway shows within 200 ms. During steps on a host with 7,000 packets a second,
all control traffic was a fifth to a quarter of the packets, calls included. Bare acknowledgements on data connections were 40% to 50%. Nothing here has run on many machines.
