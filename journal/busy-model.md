# What output costs a model that leaves no core idle

**Question.** 4,096 ranks put 2 TB every 25 s to only 24 nodes, over 50 Gbit/s a host with an MTU of 2,044. With early puts, does the model lose at most 5% of its wall time?

**Answer.** No. It loses about 8% if the cards cut segments into packets, and far more if the cores must.

## Method

[cost.py](../bench/cost.py) has 12 pinned ranks, which compute and spin at a meeting every 10 ms. Each puts 49 MB for a period of 2.5 s, and has its share of the links and of the nodes' memory.
Turns of two steps with and without output alternate. Nodes and readers have the other 20 cores of a virtual EPYC machine that ran nothing else. Every value was checked, and a planted wrong one was found.

In this first series a rank's work was sized on one idle core, so the period came out at 2.9 to 3.4 s. **That flatters the figures by a fifth or so.** The benchmark now sizes it with all ranks at work.

| | Wall time over that with no output, in each turn | The slowest rank is held | Its other threads take |
|---|---|--:|--:|
| Early puts, with land | 1.088, 1.044, 1.035 | 2.0% | 1.0% |
| Meeting every 100 ms | 0.961, 1.083 | 1.9% | 0.9% |
| Every 2 ms | 1.006 | 1.9% | 0.9% |
| Open sea, and cores cut the packets | 1.291, 1.246 | 2.2% | 6.8% |
| Blocking puts, with land | 1.253 | 24.7% | 0.1% |

**With the period right, at 2.47 s, four turns of the first row gave 1.085, 1.010, 1.101 and 1.071.** The slowest rank was held for 2.3%, and other threads took 1.1%.

A turn is uncertain by several percent, as 0.961 shows. The two shares are steadier, and add up to 3.4%, which is the least that the model can lose as things are: packing into the buffer, and then sending.

With no offload, 6.8% of a core costs the model 27%. With it, 1.1% seems to cost about 5%. I infer that each rank's sending comes at other moments, and that every meeting waits for whichever rank was interrupted.
That case is pessimistic: a virtual link also does the switch's and the receiver's work for each packet on the sender's core. Not tried: having a host's ranks send at the same moments, or leaving one core a host for sending.
