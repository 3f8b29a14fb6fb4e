# A host that is short of packets

**Problem.** `MBIT=1000 PACKETS_PER_S=9000 bench/hosts.sh` put no step in 30 s. That is 14 packets a second for each rank.
[An earlier profile](where-the-time-goes.md) suspected that delay makes more packets, and those more delay.

**Choice.** A connection has one ping under way at most. And a client neither leaves a connection nor calls the voters while what it has sent still waits for its own host's card.

## At a small scale

One host ran 64 writers and 16 readers at 125 Mbit/s and 1,125 packets a second, with 8 nodes whose links had no cap. There were 5 steps of 16 MiB.
The first step's connections and fragments make a queue of 1.5 s at the host's card, which is honest work. That queue then never drained. There were two loops.

1. **Connections.** Clients took the delay for silence. They left their gateways, gave their data links up, probed those, and called each voter on a new connection. The host opened
   about 200 connections a second. Once the queue passed the longest patience, 4 s, none of them was ever made: after 24 s there were 57 open, and about 1,000 waiting.
2. **Pings.** With those stopped, the queue still stood at 1,600 packets of 82 bytes. `ss` put four fifths of them on data connections. A link that is silent for 40 ms is pinged,
   and a ping is owed an answer like any request. So where answers take over 80 ms, each ping's wait led to another, on 600 connections that had no work. Any long path did the same.

The suspects were minor. Waiting ranks' pings to their gateways were about a tenth of the packets, and by their period keepalives can be no more than 6%.

The variants are switches in [one patch](alternatives/flow/jam-switches.patch). Each row is one run, or two, on a very busy machine. Those that did not finish were ended after about 50 s.

| `X` | Change | Connections opened | Stall, s | Packets a step |
|--:|---|--:|--:|--:|
| 0 | None | 6,033 | Did not finish | |
| 4 | No calls to the voters | 1,154 | Did not finish | |
| 672 | No connection is ever given up | 3,658 | Did not finish | |
| 956 | Both, and no pings or second opinions but the lease's: the limit | 724 | 3.1 | 11,900 |
| 67 | No time at the card counts as silence, or towards calling the voters | 768, 811 | 3.5, 3.5 | 13,500, 12,900 |
| 75 | That, and a waiting rank pings its gateway no more often than an idle one | 784 | 3.1 | 11,400 |
| 3072 | Time at the card is forgiven only from 500 ms on | 1,382 | Did not finish | |
| 0 | One ping at a time, alone | 7,149 | Did not finish | |
| 3072 | The last two together | 1,275 | 3.7 | 17,500 |
| | **As chosen:** that, and a slow witness counts as none | 1,350 | 3.4 | 13,900 |

Row 67 does about as well with one rule. But packets for a card that has lost its link wait in the host too, for the seconds that ARP takes, so it would delay the move to another card.
From 500 ms on, the quick verdicts on a way or a gateway have already fallen. It also merely hid the chain of pings, and at half the packets it did not finish in 98 s.
Row 75 would make a gateway's death show up to 400 ms later.

**The chain hid a bug.** `ASlowNodeIsWaitedForWhenThereIsNoOtherWay` passed only because an idle link to a distant node was for ever being pinged and cut, which kept its patience up.
A read from a suspect has 4 s of patience only until the node's first reply, yet one failure ruled the node out. It now gets the usual three tries if the node has replied.

## What is left

The benchmark was not run again at its full size. A queue beyond the host, at a switch or in a hypervisor, is not seen, so the first loop remains there. Nor is one seen while a connection is being made.
A host that spoke through one process would need neither rule.

## At full size

`MBIT=1000 PACKETS_PER_S=9000 bench/hosts.sh` still jammed, on a very busy machine. A host of 640 ranks opened 1,500 to 2,700 connections a second throughout, and 62,000 in 31 s, where
about 10,000 would do. Its card's queue was under the 500 ms that count as a jam in each look of the first 16 s, so presumably no wait was forgiven. Then SYNs were sent again, the connections being made
rose from 250 to 7,900, and the queue to 35,000 packets. So it is the first loop again. In a second run, a third of the connections being made were to control ports. The next section mends it.

## A host that speaks once

[A count of the packets](trials/control/census.py) on a host of 160 ranks and 2,250 packets a second showed 1,000 a second for pings alone, with their answers and acknowledgements, for as long as it ran.
By the rules, late answers could also make each rank call five voters twice a second. Two changes followed.

1. [One ping for a host](control-packets.md), a budget for the pings of ranks that wait, and one call to the voters for all.
2. **The host's ranks share how long an answer takes at present.** It is the round trip of the last request to be sent, of all that were answered. A link or a gateway is excused for two and a half times that, and once more after a ping.

The second is not a peak, which would learn from one slow node and then wait out a dead one. In a queue that all share, the last request to be answered is as late as any, and otherwise one prompt node outweighs the rest.
It lapses when answers stop, and it sees a queue at a switch or in a hypervisor as well as one at the card.

| `MBIT=1000 PACKETS_PER_S=9000`, 32 nodes, a very busy machine | Median stall, s | Worst | Packets that closed data connections |
|---|--:|--:|--:|
| One host of 640 ranks, with the first change | 2.1 | 2.2 | 1,540 |
| With both | 2.4 | 2.6 | 450 |
| `bench/hosts.sh` as it is, with two such hosts, twice | 3.3; 2.0 | 12.5; 2.3 | Not counted; 2,240 on one host |

The bytes alone need 1.1 s, and 0.6.0 was not run again. **So the first change is what ends the jam,** and I had expected it to take both. One run each does not show that the second gains time. It is kept because it is the only rule that sees beyond the host:
in `BusyHost.AQueueBeyondItCostsNoConnection`, a step sends 30% more than a calm one without it, and less than the limit of 25% with it.

The connections that are still given up all fall in the first 3 s, before the ranks have any answers to share. The step of 12.5 s is not traced.

Harder cases still jam or crawl. With 160 ranks, and 900 packets a second on every link, the nodes' included, neither change got as far as a put in 80 s. Once the ranks also shared the news of slow nodes they did, but ended no run in 50 s.
What is left there is news of nodes that seem silent, second opinions on new connections, and probes. A rank that no gateway has answered yet shares nothing with its neighbours.
