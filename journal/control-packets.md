# What a rank says to its gateway

**Problem.** At full size a put of 256 KiB [costs its host 50 to 65 packets](where-the-time-goes.md), and packets are over half of that host's time.

**Choice.** A host of eight or more clients renews all their leases with one ping, shares a budget of pings that watch gateways, asks [once for a step's room](one-request-for-room.md),
and hears once which nodes are slow. Each rank still sends its own commit.

## The count

One host ran 107 producers and 21 readers on a fifth of a core, with 64 nodes and an MTU of 60,000. [census.py](trials/control/census.py) sorted what passed its switch port, from a step's first put to its last.
Each column is the mean of six steps of one run, on a very busy machine.

| Packets | 0.6.0 | With this page | The least |
|---|--:|--:|--:|
| Pings and their answers | 752 | 212 | 16 |
| Requests for room, and grants | 210 | 12 | 2 |
| Commits and their answers | 214 | 213 | 20 |
| Readers' opens and plans | 61 | 42 | 42 |
| Calls to the voters, without their acknowledgements | 1,250 | 205 | 0 |
| Bare acknowledgements | 1,170 | 350 | 40 |
| **All control** | **3,630** | **1,020** | **120** |
| Second opinions on a gateway, on data links | 46 | 4 | 0 |
| **All, with the data** | **7,070** | **4,240** | |
| The host's CPU, s | 0.36 | 0.24 | |
| Control packets during the gets | 900 | 300 | |

The second column also has that day's work on timers and carriers, which shares in the last four rows. The calls that are left in it are [the keepers'](bugs/starved_ranks_call_every_voter.md).
The least is for a host that speaks eight times a second, and sends commits in ten messages.

**Every exchange costs three packets,** since a rank has nothing more to say within the 40 ms that TCP holds an acknowledgement back. And pings grow with a step's length, so a slow host sent the most.
I had expected requests for room and commits to be the larger part. They were a sixth.

## Every rank leaves word

[The host's voice](one-voice.md) spoke only for ranks with nothing to say. A rank that put, waited or had ever held a pin pinged for itself, which during a step is all of them.

Now a rank's word is what its ping would hold: the steps that it is putting, what holds it up, and its pins. It leaves one in shared memory at each tick, at most every 200 ms. The speaker sends up to 6 KiB of them.
The gateway treats each as a ping, so the leader is unchanged. A word of over 192 bytes, as from a client with a dozen busy writers, goes in that client's own ping.

| Question | Choice | Why |
|---|---|---|
| Merge a new word into one that is not yet taken? | No. No new one is made until then | What holds a writer up is told in times up to now, which do not add up |
| From when does a mark count? | From the answer, as for a rank's own ping | From the sending, any round trip of over 50 ms made every rank ping for itself |
| And if the rank's own tick was late? | Up to 500 ms of that are not held against the voice | It left no word in that time. A starved host would otherwise lose its voice just when it needs it |
| Who calls the voters? | The first whose turn comes, with all the words. The others skip their turns for 250 ms | 640 ranks with late answers could make 8,000 connections a second. A host now makes 20 at most |

## Pings that watch a gateway

A rank that waits for an answer pinged 4 to 20 times a second, so that a dead gateway showed within 200 ms. Where one rank waits, its gateway is a likely cause. Where a hundred do, load is.
So a host has a budget of 20 such pings a second, and 16 at once. Those that have waited over 500 ms leave half of the 16 to newer waits, and nobody goes without for over a second.

A rank that is refused still learns of a dead gateway. The nodes tell its neighbours, who tell it at its next tick. And when any rank leaves a silent gateway, all ping theirs at once.
What is slower is a cut that only this host sees, while the budget is spent: it shows up to a second later.

| Not built | Why |
|---|---|
| A host's ranks share a gateway, and so its sign of life | Some 16 commits are under way at once. Over eight gateways that saves little, and one gateway for a host loads the nodes unevenly |
| A ping with no answer | The node's kernel acknowledges it, so it is two packets for three |

## News of slow nodes

On 56 real machines the leader shunned 24 to 150 nodes in a run, and took each back in two steps. Every such change went to every client at once: two packets and a wake-up for each rank.
Five changes a second would cost a host as much as all its pings did.

A gateway now tells a client in a crowd only along with a reply. That client posts the list in shared memory, where the others find it at their ticks, so up to 375 ms later. News of silent nodes still goes to all at once,
since transfers wait for it. So does a new leader's list. A list of over 2 KiB is not posted, and the ranks then ping for it.

Its gain is counted only in the simulator, by `BusyHost.OneRankHearsForAllWhichNodesAreSlow`.

## Why the commit's way through the ledger was left alone

On those machines, with 48 hosts, the median commit took 155 to 270 ms, and a request for room 22 to 31. That looked like a sixth of the stall. But the stall is the slowest host's, and that one ends when the ledger is quiet again.

| Two runs, ms | Their five later steps | The first step |
|---|---|---|
| The slowest put | 2,362, 2,466, 1,879, 1,433, 1,369; 2,032, 1,456, 1,206, 1,491, 1,548 | 5,342; 4,246 |
| The longest until a put's bytes were stored | 2,350, 2,445, 1,858, 1,422, 1,355; 1,987, 1,445, 1,196, 1,466, 1,492 | 2,930; 2,275 |

So commits that took no time would shorten the stall by 1 to 4%. Only the first step would gain, by 2 s, and I did not trace that. It presumably is the check of the step's lists.

Two ideas would shorten the typical commit, and neither is built. A node has two batches under way, which tend to return together, so a commit may wait half a round for its place: further batches could go a quarter of a round apart.
And the gap between entries goes by the number of nodes alone. Two machines of 16 nodes were about 80% busy with 20,000 to 28,000 packets a second and next to no payload, so the gap could grow with the round's length.

## On a quiet machine

These are three alternate runs on 32 cores, of the commit before this work and of that commit with this work alone.

| | Before | After |
|---|---|---|
| `tiny`, steps a second | 180, 193, 183 | 191, 182, 174 |
| `lockstep` | 77.7, 72.7, 72.5 | 78.1, 73.1, 73.7 |
| `many` | 27.1, 25.3, 23.6 | 26.1, 25.4, 24.1 |
| 32 + 8 ranks on two emulated hosts, with puts of 32 KiB in lockstep | 148, 141, 140 | 137, 136, 138 |
| Its packets a step | 515 | 463 |
| `bench/hosts.sh`, stall in ms | 300, 293, 291 | 297, 297, 295 |
| Its packets a step | 94,900 | 88,400 |

So where cores and packets are plentiful it gains no time. **Small steps in lockstep between hosts lose 3%,** presumably because ranks wait for a neighbour's bell, and no longer ask side by side.

## What is left

- **Commits are 320 packets, and could be 30.** One rank would have to carry its neighbours' commits and bring their answers back. That is what combined puts do with a batch, so I built no second way.
- Pings are still 100 a step: 20 are each rank's own every 8 s, and most others are the budget's and the waiting readers'.
- Readers open, locate and release each for themselves, which is 190 packets a step.
