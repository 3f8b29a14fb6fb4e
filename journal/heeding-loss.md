# A budget that heeds loss

**Problem.** A host aims for 5 ms of queue, and a switch's port may hold less: 2 MB is 3 ms at 5 Gbit/s. The budget then grows until retransmissions supply the delay. A mesh's gets
resent 9,500 segments a step.

**Choice.** The budget also keeps the share of answers that met loss under an eighth. Loss counts only where a first byte queued, takes at most a quarter off in a round trip, and never
takes the budget under 512 KiB. So a link that loses packets by chance is not starved.

Each answer that took over a millisecond asks TCP how many segments it has resent, or received out of order.

## What was tried

**Halving on any loss** cut that mesh's resent segments to 70, and its get from 1,867 ms to 1,113 at 1 Gbit/s. But the get rose from 472 to 713 at 5 Gbit/s, and from 201 to 340 at 25.

**Growing slowly after any loss,** for 32 round trips, did well on shallow ports. Then a run with no drop at all showed budgets that would not grow. On virtual links 1 to 4% of the
answers have packets that overtook each other, which TCP counts as loss. That was enough to keep the rule on for ever, and is probably what harmed halving too.

`bench/catch_up.py --reader-hosts 1 --rank-mbit 5000 --rows 2340`, one run each. The variants are in [the patch](alternatives/flow/puts-first-switches.patch).

| | Ports of 500 KB, nodes at 5 Gbit/s: calm stall, ms | Drops | Ports of 2 MB, nodes at 2.5 | Drops | No drops, `--beyond-host`: stall over calm |
|---|--:|--:|--:|--:|--:|
| 0.5.0's rules | 146 | 10,309 | 54.9 | 2,188 | 6.6 |
| [Puts first](puts-first.md), with no rule for loss | 115 | 6,030 | 55.2 | 237 | 2.4 |
| Slow growth after any loss | 55.6 | 947 | 58.5 | 82 | 3.8 |
| Aiming at a tenth of the answers | 57.5 | 1,427 | 59.5 | 230 | 2.8 |
| At a fifth | 59.4, and once 175 | 2,531 | 56.4 | 239 | |

Readers took 1.01 to 1.02 times what their link allows in all of these. An eighth lies between the last two rows. In the simulator, where a lost packet always costs 20 ms,
one host's gets through a port of 2 MiB rose from 350 MiB/s of 600 to about 500. The mesh itself was not run again.
