# Renewing a lease through the voters

**Problem.** A lease was renewed only through one gateway. A client whose gateway fell silent tried others in turn, and waited longer for each, so every lease gained 4 s
while a node was silent. That was both too much and too little. A dead producer was [reported 4 s late](bugs/k23_silent_node_delays_loss.md), and with 7 of 12 nodes paused, 1 to 3 of 200
running ranks were [called lost](bugs/live_rank_blamed_among_paused_nodes.md).

**Rule.** A rank is blamed only if it had a working way to be heard.

**Choice.** When its gateway misses an answer, or says that it has no leader, a client sends its renewal to all voters at once. The leader is one of them. The fixed gain fell from 4 s to 0.5 s,
and the leader no longer tracks which node renewed which lease, or which nodes are shunned.

## What it costs with many ranks

One dead gateway is harmless. The danger is a fault that strands most clients together, such as a lost switch or a time with no leader. 131,072 clients that each dialled five voters twice a second would keep
those from electing anyone. So the leader tells clients a **spread** of 0.2 ms for each client that it knows. A client calls at a random moment within it, and no more often, which holds a voter
to about 5,000 calls a second. While any node is silent or dead, leases last that much longer, [unless few are silent](#a-few-silent-nodes).

| Clients | Spread | With many nodes silent, a dead rank is lost after the fill timeout, or at least |
|---|---|---|
| 200, on 12 nodes | 0.04 s | 2.6 s. It was up to 6 s |
| 4,608, on 64 nodes | 0.9 s | 3.5 s. It was up to 6.2 s |
| 131,072, on 1,000 nodes | 26 s | 31 s. It was up to 9 s |

Those are arithmetic. The last row is the price: such a job hears `producer_lost` no sooner than with the default fill timeout of 30 s. A step that lacks the rank still turns `incomplete` at its own fill timeout.

`VoterCalls.NeverSwampTheVoters` counts the messages from all ranks to the busiest voter, in its busiest second. These ran in the simulator on 64 nodes, with `RANKS` and `NODES` set. A call is about three messages.

| Ranks | No fault | One gateway is silent | Only the voters run |
|---|---|---|---|
| 2,000 | 4 | 7 | 10,288 |
| 8,000 | 16 | 23 | 17,162 |
| 16,384 | 42 | 48 | 15,956 |
| 131,072 | 284 | 386 | Not finished |

The runs of 2,000 and 8,000 came before the last correction below. A silent gateway costs the voters next to nothing, since its clients, 2,200 in the largest run, have found another before their turns come. The last run was stopped after 36 minutes and 37 GB, probably because the fake network keeps a
record of every connection. It ran before the last two corrections below, which do not touch its first two columns. The simulator charges nothing for a handshake, so what 5,000 calls a second cost a real voter was not measured.

That test took 102 CPU seconds, and four fifths of them went on destroying its ranks, each of which sweeps all connections and events. It now leaves them standing, and takes 15.

## A few silent nodes

At first one silent node added the whole spread, and so did one that had been dead for days. A cluster of 1,000 nodes nearly always has one. With 131,072 clients and a fill timeout of 2 s, `producer_lost` then came after 28.8 s
on 12 nodes, and a dead reader's pins and a fenced writer's successor waited as long. That is no "configured timeout".

A client has a second way to be heard: it leaves a silent gateway after 4 s at most, and tries another. So a lease gains the shorter of the spread and 4 s for each node that has been silent since its last renewal. The same
rank is now lost within 7 s, and by arithmetic after 9.5 s on 1,000 nodes. With over a quarter of the nodes silent the others may have no places, so the whole spread counts. `LargeJob` pins those times.

| Option | Why not |
|---|---|
| Count no node that is long dead | A stranded client has an old map, and one that has failed three times tries every contact. So six or more dead nodes still cost such a job the whole spread, until they are removed |
| Scale the spread by the share of silent nodes | A client draws its turn before the fault, and learns of that only from its call |

The bound is not a proof for two or more nodes, since a client that has forgotten one may try it again. But its first waits are 0.1 s and not 4 s. In the simulator, 100 ranks met eight rounds of paused, killed and
isolated nodes, with leaders favoured, and then one rank died. A spread of 26 s was had by raising the cost of a client.

| Nodes | Out at once, at most | Spread | Seeds | Seeds with a live rank blamed | The dead one was reported within |
|---|---|---|---|---|---|
| 12 | 2 | 0.02 s | 20 | 0 | 2.9 s |
| 12 | 7 | 0.02 s | 40 | 0 | 2.9 s |
| 8 | 1 | 26 s | 60 | 0 | 10.5 s |
| 12 | 3 | 26 s | 20 | 0 | 14.9 s |
| 24 | 5 | 26 s | 40 | 0 | 23 s |

The last column leaves out 26 seeds that ended with no leader.

## A turn that is held

The keeper could renew only between turns of the client's loop. A thread that lost its core in the middle of one, as the nicer thread does on a busy host, therefore cost the lease.
Now, once a turn has lasted 0.5 to 0.75 s, the keeper calls the voters on a loop of its own, within the same spread. That costs two descriptors and the calls, and only while the turn lasts.

`HeldThread.CostsAProducerNoLease` holds a turn for two leases. It gave `producer_lost` with the new calls switched off, and passed 10 of 10 with them.

These renewals do not say that the rank is putting. If they did, a put that hung on its own memory would keep its readers waiting for ever. So in the fifth row of
[the starved rank's trial](site-limits.md#threads) the step turns incomplete, in 3 of 3 runs before and 3 of 3 after. Nobody renewed while the keeper itself was held. [A thread for that](bugs/starved_rank_is_called_incomplete.md) was tried, and [neighbours now do it](starved-hosts.md#leases).
Shorter turns were no cure, since a thread can lose its core in a turn of any length.

## Options

| Option | Verdict |
|---|---|
| Always renew through two nodes | No. It doubles every client's connections, and two silent nodes bring the fault back |
| Call the voters with no spread | Not built. See above |
| Keep the connections to the voters open | Not built. A voter has places for some thousands of clients |
| Call only when the lease is about to lapse | Not built. A client does not know a fill timeout that another rank has just declared, and all would still call together in a long outage |
| Call some nodes at random | Not built. It spreads the load, but promises nothing |
| A gain of 0.75 s | Built. Two tests that want a dead rank within 3 s failed, and the real fault was the next section's first |

## What the first version got wrong

I assumed that a gateway which calls itself healthy passes renewals on. The staged tests showed otherwise.

| Case | Cause | Correction |
|---|---|---|
| Non-voters that hear the leader, but cannot reach it. Ranks were blamed in 5 seeds of 5 | A node guessed that it was unheard from getting two summonses in a row | The leader's pulse lists the nodes that it does not hear |
| 6,000 ranks, and only the voters run | By reading: a gateway's heartbeats went up through silent relays, and its answer to a summons had only the last 100 ms of renewals | That answer repeats the renewals of all its present clients |
| A leader that restarts every 2 s | The 0.5 s were added to each new leader's wait too, so a dead rank was reported 0.2 s past its bound | A new leader waits only the lease and the spread |
| 16,384 ranks, and only the voters run: 2 were blamed, and none after the correction, in one seed | A client that briefly met a gateway drew a new turn | An answer only halts its wait |
