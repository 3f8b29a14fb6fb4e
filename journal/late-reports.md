# A healthy cluster that was reported unprotected

**Problem.** `status` called a healthy cluster unprotected when a crowded link delayed one node's answer.

**Choice.** A survey asks again each second, for as long as the leader would wait for that node.

In the first step of two runs on capped links, `status` said "not protected" for 2.6 and 4.2 s, with no fault
([pacing-replies.md](pacing-replies.md#at-full-size)).

## The cause

I put 20 nodes in network namespaces, on links of 200 Mbit/s with queues of 5 MB, and had 640 ranks write steps of
1.6 GiB. A throwaway build logged each slow survey. The first run had a spell of 4.0 s, and it came from one survey: its
barrier took 1,004 ms, and 1,292 ms later node 1 had still not reported. No node was unsound or declared dead. The spell
looks longer than that, because it is dated from one look's asking to the next one's answer.

The survey gave a node 1 s. The leader gives it 5 s, "long enough that no load reaches it". A full queue there holds
200 ms, and asking a node directly can take a new connection in each direction, so 1 s is soon spent.

## Options

A node behind a crowded link and a paused node look the same until one of them answers.

| Option | Verdict |
|---|---|
| Count a silent node as protecting until it is declared dead | No. A script that waits for `protected` before its next fault would lose data |
| Scale the wait by how long the barrier took | Not built. The barrier need not cross the crowded link |
| A third answer, "unknown" | Not built. Every caller would have to ask again, which is the same wait |
| **Ask again each second, for as long as the leader would wait** | One judgement of what is healthy, where there were two |

A connection that is refused or reset still ends the wait at once, so a crash shows as quickly as before. One that a node
replaces for being quiet does not: that happens after 2 to 3 s, and would have been the next false alarm.

The price is that `status` takes up to 5 s, not 1, between a node's hanging and its being declared dead. A pause that
ends sooner is no longer reported at all.

In the namespaces, three runs of five had a false spell before, of 4.0, 3.9 and 3.3 s. None of ten had one after.
`status_test.cpp` holds one node's traffic up for 3.5 s, and failed before.

## Within a second after all

Five seconds is long for an operator who is looking at a fault. A survey now also ends its wait for a node that the node's own watchers have found silent
for 0.3 s on end, which is a judgement that already allows for load. An answer that is only late is still waited for. At first a silence of 0.1 s was reported too,
since the verdict outlasts it, so a node that has answered gets 0.6 s more. With hosts switched off under full traffic, `sluice status` took [0.5 to 0.7 s](racks.md#faults). So a pause of over half a second shows again. The runs on crowded links were not repeated.

The command gives its first node 0.2 s, not the second that a job's ranks need, and is patient only if that fails.

At first every survey was so hasty, and the test of a node that is cut off for 3.5 s was dropped. That brought the first problem back for programs: a stall of
half a second cleared `protected`, `up` and every step's `durable`, on which scripts, exports and many tests act. Now the request says whether it is hasty, only
`sluice status` without `--wait` does, and that test is back unchanged. Haste cannot claim too much, since protection needs a report from every node that is not dead.

## What is left

The barrier still has 2 s, and in that run one took 2,020 ms. A client that hears "no quorum" asks up to two more nodes,
so three barriers in a row would have to be late.
