# live_rank_blamed_among_paused_nodes

**Found by** a model, first in the simulator and then on real nodes.

**How it showed.** With the 7 non-voters of 12 nodes paused and a fill timeout of 2 s, readers got `producer_lost` for 1 to 3 of 200 running ranks, in 4 runs of 4.

**Cause.** A client tried silent gateways one after another, for longer than the 4 s that its lease gained.

**Fix.** After a missed answer it [renews through all voters](../renewing-through-voters.md).

**Tests.** `test_live_rank_blamed_among_paused_nodes`, and the staged `VoterCalls`, all five of which failed before.
