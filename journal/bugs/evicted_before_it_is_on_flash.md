# evicted_before_it_is_on_flash

**Found by** a model, testing the store.

**How it showed.** Two of six nodes' flash was full. Complete steps left the other four nodes' memory, though those two had written nothing of them. The manual of
0.2.0 said that a complete step never leaves memory before it is on flash.

**Cause.** Eviction prefers steps that every node has copied, but takes any of which some node has.

**Holding eviction back is no fix.** The first of these was built and run, and the others were weighed by reading the code.

| Option | Outcome |
|---|---|
| Evict only what every node has copied | Built for backlogs only, since repair must evict what it can. The test passed. But with one full device of six, puts stopped after 11 steps of 12 MiB beside 5 GiB of free flash, where all 40 had gone in. A reader that needs a later step would wait for ever. That breaks the promise that such a device is repaired around |
| Evict in part only while a stripe's width of hosts can still write | It would pass the test, whose two full devices leave 11 steps either way. With one full device, steps would still leave memory before they are on flash |
| Wait only for nodes that can still write | It delays eviction behind the slowest device, and leaves the reported case as it is |
| Move those shares to nodes with flash | A stripe of five has no place on four nodes. It would have to be encoded anew, and with flash on one node not even that helps |

So with one full device, a step can be on every node's flash before it leaves memory, or puts can go on, but not both.

The eviction loses nothing. A node gives up only what its own flash has synced, so every fragment is still held, and a step that is partly on flash would not have
outlived a reboot in memory either. What misleads is to take "has left memory" for "is on flash".

**Fix.** Status [says whether each step is `durable`](../durability.md), and the manual promises a reboot's survival by that flag alone. Eviction is as it was.

**Tests.** `test_evicted_before_it_is_on_flash` asked that no step leave memory early, which is no longer the aim. It now asks that some do, that none of those is durable, that they become so when the devices have room, and that they then outlast
a reboot. `DurableTest` does the same in the simulator.
