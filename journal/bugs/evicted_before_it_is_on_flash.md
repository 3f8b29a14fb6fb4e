# evicted_before_it_is_on_flash

**Found by** a model, testing the store. It is open.

**How it shows.** Two of six nodes' flash was full. Complete steps left the other four nodes' memory, though those two had written nothing of them. The manual of
0.2.0 said that a complete step never leaves memory before it is on flash.

**Cause.** Eviction prefers steps that every node has copied, but takes any of which some node has.

**Why it is open.** No fix was built. These were weighed by reading the code.

| Option | Outcome |
|---|---|
| Evict only what every node has copied | One full, failed or absent device ends all eviction, so puts wait beside free flash, and a reader that needs a later step waits for ever. That breaks the promise that such a device is repaired around |
| Wait only for nodes that can still write | It delays eviction behind the slowest device, and leaves the reported case as it is |
| Move those shares to nodes with flash | A stripe of five has no place on four nodes. It would have to be encoded anew, and with flash on one node not even that helps |

The eviction loses nothing. A node gives up only what its own flash has synced, so every fragment is still held, and a step that is partly on flash would not have
outlived a reboot in memory either. What misleads is to take "has left memory" for "is on flash". A step's bytes on flash in `status` are exact.

**Test.** `test_evicted_before_it_is_on_flash`, which is expected to fail.
