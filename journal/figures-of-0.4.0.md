# The figures of 0.4.0

**Problem.** Many figures of this release came from builds with `-O1` on an overloaded machine, and several misses had been blamed on that. The peers had never run over capped links.

**Method.** Release builds ran on virtual machines with 32 AMD EPYC cores and Linux 6.18, which ran nothing else, though their hosts had other tenants. The code was that of `ad47a3eb`, and of `81c4100c` for the long run.
[parts.sh](trials/figures/parts.sh) has the commands, and [runs.txt](trials/figures/runs.txt) every run. [Performance](../docs/performance.md) has the results.
Its figures [at 12 bits](packing.md) and [for one machine](two-slowdowns.md) are from `f6740b7a`.

## What a quiet machine changed

| Question | Aim | Overloaded | Quiet |
|---|---|---|---|
| Four cards of 1 Gbit/s, over one | 3.5 | 1.8 and 3.8 | 3.84. At 5 Gbit/s it is **3.1** |
| Puts of 80 KiB over large ones, at 1 Gbit/s | 1.3 | 1.9 | **1.31** |
| 120 hosts, over the links' limit | 1.1 | About 1.1 | 1.08, **1.24 and 1.19** |
| A small put beside a bulk step, p99 | 100 ms | 73 to 82 | 28, counting those between steps too. The worst took 78 |
| Four nodes fail: the worst stall | 1 s more | 0.44 to 1.15 | 0.21 to 0.28 |
| Repair on 32 nodes with 128 clients: of the links; over ten nodes | 70%; 3 | 60%; 2.5 | **63%; 2.6** |
| The longest turn of a repair | 20 ms | 17.5, and 33 as four nodes failed | 14.7, and **26.2** in one of four such failures |
| A member's median stall beside the neighbour at 1 Gbit/s, over that alone | 1.5 | 1.8 to 2.0 | **1.8** |
| The neighbour's factor on its p99 | 2 | 1.8 to 2.2 | **2.2 and 2.3** |

**The ensemble's miss is not for want of cores,** which was the guess. It stayed with a quarter of them busy on average. Hosts share a node's link equally, so a neighbour that fills every link can halve a member's share.

With 128 ranks on a host, the first step of `land` takes 2.2 times the median, and nearly as long as noise. I infer that little of it is packed, since each new rank must first see a queue. That was not traced.

In the first run on a new machine, restarted nodes of 8 and 24 GiB took 2.7 and 8.6 s to protect, and in the second 0.2 and 0.5. The machine's first use of that memory is a likely cause, but unproven.

The repair of about two million fragments a node on flash gave no figure. That run, which also fills the nodes and reads everything back, was ended after 300 s before it had reported. The script now reports as it goes, and has not been run again at that size.

## The peers

[peers.py](trials/figures/peers.py) drives all three systems from Python, with the same fields and link. Valkey's replicas are reached over loopback, which favours it.
ADIOS2 is 2.10.1, because conda-forge's 2.12.1 was built without Blosc. Shuffling bits in place of bytes was worse for both peers. Lossy operators and bzip2 were not timed.

My first three rounds were unfair to SST, and showed Sluice with half its stall. SST's 511 ms was just the link's time, which a queue in the writer's memory should not cost.
With one reader it sends the step within `EndStep` by default. With `SpeculativePreloadMode` off it stalls for 33 ms, which is half of what Sluice needs to give the arrays back.
Sluice delivers sooner with land, and about as soon as the compressing peers in open sea.

## The long run

From the first tenth of 200,000 steps to the last, the median stall rose by 4%, its p99 by 7%, a node's heap by 3%, and the ranks' by 2%. The aim was under 10%. The sixth tenth's median was 12% above the first, and the seventh's below it.
It had only 64 + 4 ranks, since 256 would have taken 26 minutes.
