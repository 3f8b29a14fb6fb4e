# One request for room

**Problem.** Every rank asked its gateway for each step's room, and all got the same answer. That was [320 of a host's packets](control-packets.md), and a sleep for each rank.

**Choice.** On a host of eight or more clients, the first rank to come asks, and posts the grant in shared memory. Those that come meanwhile wait for its bell, and later ones do not wait at all.
A host of 107 producers sent 1 to 6 requests in a step, where it sent 107.

## Why it is safe

A grant decides nothing. It names the step's generation and spares a put from storing bytes in vain, and the ledger judges each commit as if there had been none: its writer's tenure and run, the declaration, the room and the placement.
A rank's own grant could always be stale by the time of its commit. So a neighbour's can waste a try, and the next try asks for itself.

| A rank asks for itself | Because |
|---|---|
| For its first step, and after a grant that was only for a repeat | It may be repeating what the step has, which needs no bytes |
| For any but the first try of its first put to a step | Many small puts can outrun the step's room, and are then told to cut finely or to wait |
| With under 5 s left | It must hear in time why there is no room, and the leader must hear of its deadline |
| With a parcel | The request carries the put |
| If all nodes are on its own host | A bell costs what a request does |
| If its map differs from the asker's, or the grant is over 1 s old | A reply would have brought the new map |
| If the step has fixed arrays, and is older than the writer | It must hear what its rank has put |
| If the gateway does not call the grant common | A rank is late, the step outruns its room, or some rank has no lease, whose commit must then name its run |
| After 200 ms | The asker may be stopped, or waiting for room |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Room for the next step comes with a commit's answer | The ledger would have to declare a step that no program has asked for. That starts its fill timeout, takes its room, and guesses its number and arrays |
| Store first, under a guessed generation, as [parcels do](hops.md) | A wrong guess costs the whole put, and a full cluster would get bytes that it has no room for |
| One rank relays the others' requests | Exact, but each still sleeps and wakes, and ranks come too far apart to make large messages |
| Share a grant that is there, but wait for none | Ranks in lockstep come before the first answer |
| **Share it, and wait for it** | |

## What it costs

A rank that is stopped while it asks delays its neighbours by 200 ms. A crowded client holds two more descriptors. The asker's gateway walks the stream's leases once for each host and step.

The time until a rank has its room did not fall on a starved host: 230 ms, against 219. There it is the wait for the core.

`BusyHost` has the tests, and `sluice_sim --crowded` runs all of a seed's ranks on one host.
