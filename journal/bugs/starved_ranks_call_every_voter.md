# starved_ranks_call_every_voter

**Found by** a model, counting the connections of a host that was short of CPU.

**How it showed.** With no fault, 120 ranks opened hundreds of control connections, which made their host slower still.

**Cause.** Each keeper took a wait of half a second for the core for a turn that was held up, and dialled every voter.

**Fix.** It leaves word, and [a neighbour's ping carries that](../starved-hosts.md#leases). If none does, one keeper calls the voters for all.

**Test.** `test_starved_ranks_call_every_voter`.

**Cost.** A writer's client shares the host's memory from its start, and not after a second.
