# Every card

**Problem.** A node took one card, so four cards carried what one does. The way round, a node for each card, multiplies the ledger's copies. With no `--interface`, data took whichever network the
host's name led to: in a test, all 97 MiB crossed a link of 100 Mbit/s beside one of 100 Gbit/s. And a node whose card died was a dead node.

## Where the choice of card is made

| Option | Verdict |
|---|---|
| A card for each rank, or for each pair of rank and node | No new connections, but one rank cannot use four cards, and a slow card sets the stall. Not built |
| Multipath TCP, or a bonded interface | Both need root to set up. Not built |
| The placer picks a node and a card | Every kind of transfer would need its own failover. Not built |
| **Each request takes the emptiest card, below `Links::Ask`** | Chosen. Puts, gets, repair and the directory did not change by a line |

The price is up to one connection for each card. A client keeps at most 256 idle ones.

## Flow control

Each card of a host has its own budget, which follows the delay of its own answers. The queue of ranks shares out the sum over the cards in use. "Emptiest" is a card's bytes in flight, of the whole host, over its budget.
A process's own bytes would not do: a rank that packs has only two fragments in flight, so all ranks would pick the same cards. A shared counter would leak when a rank is killed. So the loads ride in the seats, and lapse with them.
In the simulator, a card of an eighth of its neighbour's speed gets between 5 and 15% of the bytes. With one card, the arithmetic is as it was.

## The default

The founders could have agreed on one fast subnet, and listed themselves there. That would shut out every client that lacks it, such as one on a login node, and would do nothing for `sluice init`. So a node stays listed where it was, and offers the
cards that are no slower. Each caller ranks them by the slower end of the pair. Only cards in a subnet of the caller's count, and bridges are left out, since a container's overlay claims 10 Gbit/s whatever carries it.
So does a VPN's `tun0` or `tap0`, which would outrank the card of 1 Gbit/s beneath it. Those are left out too.

## Failure

Silence alone cannot tell a dead card from a busy node. So a way is left only when it stays silent while another way to the same node answers. A host's ranks share that news, or each would wait its own 150 ms in turn.

Data was the easy half. The ledger's messages and the health pings had to move too, or the node would be declared dead while its data flowed.

- A new control connection tries the cards 40 ms apart, and keeps the first that answers. I first meant to have each caller remember which card works. That needed state in four places, and lost the first message to each node.
- A node pings every card of those that it watches, and the first answer counts.
- A connection between nodes gives way to a new one that is answered first. Simply shortening its timeout from 3 s would drop a snapshot whenever its receiver was busy.

My first version of that never moved the leader's connections in the simulator, though it did on real processes. It took a shrinking send queue for life, and a leader always has a few short messages there, which leave even when they go nowhere. Only a backlog counts now.

The next fault was the other way round. All of the simulator's tests passed, but when I took the first of four switches down under a real benchmark, the step stalled for 2.5 to 3.3 s, and healthy nodes were declared dead.
A file from `sluice init` lists no cards, and a connection looked only once, when it was made, at whether its node had any. The simulator's file had always listed them.
In three runs since, the step that lost the switch took 1,127, 972 and 994 ms. Those before took about 700, and those after it 940, which is four thirds of that.

### A card's address may be another node's

Two of three nodes came back with each other's address on the fast network, and with the same ports. The cluster did not recover, and a stored step could not be read. Racks that reuse a subnet cut one node off after a pause of 0.7 s.
The wrong node proved the cluster's key and won the race. It hung up when it was introduced, and the next race began with the same card.
Now a rival counts only if its answer names the node, and each failure has the next race begin with another card. Data was safe, since every reply names its node.

### Short messages on one card

The 3 s check of a connection also took a shrinking queue of short messages for life. In the simulator, nodes still wrote to a connection after 4.5 s of silence. It now counts only a backlog too.

## Measured

With noise, 64 MiB from each of two hosts, six nodes, and emulated cards of 500 Mbit/s on a busy machine. Stalls are in ms, of three steps after the first two.

| Ranks a host | One card | Four | Ratio of medians |
|--:|---|---|--:|
| 1 | 1,415, 1,419, 1,408 | 374, 361, 364 | 3.9 |
| 4 | 1,427, 1,405, 1,407 | 365, 353, 359 | 3.9 |
| 16 | 1,413, 1,404, 1,406 | 346, 347, 356 | 4.1 |
| 64 | 1,385, 1,384, 1,393 | 421, 357, 350 | 3.9 |

Four cards in one subnet, with a routing rule for each, were as fast as in four: 705 ms against 714 to 724 for a first step at 250 Mbit/s.
A ratio can pass 4 because each emulated card begins with a burst. With four hosts, ten nodes and cards of 1 Gbit/s, under a load average of 80, four cards took 365, 414 and 200 ms against 644, 644 and 629.
A second run, on a machine as busy, gave 177, 241 and 177 ms against 687, 622 and 678, which is 3.8 times. Neither has been repeated on a quiet one.

## NAT

I put a node behind a one-way firewall. If it was node 0, no log had a word, and `sluice wait` blamed node 2. With all data ports blocked, the cluster called itself well.
Only a peer knows that it hears a node and cannot call it back, and the node's own connection is the one way left to tell it. So the answer to a link's check carries the words.
A client cannot tell a firewall from a partition that will heal, so it still tries until its timeout, and only its error is new.
