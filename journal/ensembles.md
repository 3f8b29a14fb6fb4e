# 155 members beside a greedy neighbour

**Problem.** Windows were meant to keep an ensemble going beside any backlog, but no test had more than a few streams. The goals were a member's median stall within 1.5 times its stall alone,
and a p99 that the neighbour at most doubles.

**Choice.** A benchmark of its own, since `sluice bench` is built around one stream and one barrier. The product is unchanged. [The manual](../docs/ensembles.md) has the figures.

| Links | Median over alone | The same with the neighbour | The neighbour's factor on p99 | The same, all together |
|---|---|---|---|---|
| 250 Mbit/s | 1.00 | 1.27 | 1.30 | 1.06 |
| 1 Gbit/s | 1.08 | **1.79** | 1.80 | 1.01 |
| 1 Gbit/s, at a load of up to 138 | 1.11 | **1.96** | **2.19** | |

I expected admission to be the bottleneck, because a full cluster deals memory out over all 156 streams whenever room changes. It was not. The leader's control thread
used 24% of a core at 1 Gbit/s, and 10% at 250 Mbit/s with 7,440 clients. A member loses its time on the nodes' links, where it is one host among fourteen.

## Letting a backlog give way on the links

Repair gives way by taking every queue to be six times as long as it is. I gave the same to puts of a step beyond its stream's window, whenever another stream had a window. The gateway said so in its grant.
The code is in [backlogs-give-way.patch](alternatives/flow/backlogs-give-way.patch), where `Deference::kOfBacklog` is the factor.

| Factor | 250 Mbit/s: median, ms | p99 | The neighbour, MB/s | 1 Gbit/s: median, ms | p99 | The neighbour, MB/s |
|---|---|---|---|---|---|---|
| 1 | 663 | 769 | 142 | 237 to 247 | 333 to 356 | 584 to 618 |
| 2 | 558 | 696 | 101 | 241 | 389 | 567 |
| 4 | | | | 227 | 512 | 514 |
| 6 | 527 | 579 | 18 | 252 | 480 | 406 |

On slow links it works, but the neighbour gives up far more than the members gain, and links stand idle. A main model whose analysis lags is such a neighbour too, beside any small
coupling stream, and its stall matters most. So I left it out.

At 1 Gbit/s it gained nothing, though at a factor of 6 the nodes' links were only three quarters used, and their queues held about 2 ms. The machine's load was 85 to 130 on 32 cores then.
So I take the 1.79 to be largely a wait for cores. No quiet machine has confirmed that.
