# drain_deletes_crowded_out_copy

**Found by** a model, testing the fix of [crowded_out_copy_called_lost](crowded_out_copy_called_lost.md).

**How it showed.** A node had returned with the only copies on flash of some fragments, which it could not take back. `sluice drain` ended at once, the node deleted
its files, and a reboot lost 8 to 16 steps.

**Cause.** A drain waited for other nodes' flash only if its node was dead or recovering. Since that fix, a node that is up can hold such a copy too.

**Fix.** No node is drained while a step lists it as having copies left. If their new holders have no flash for them, the drain is refused, as a dead node's is.

**Test.** `LeftCopies.ItsDrainEndsOnlyOnceTheFragmentIsOnAnotherFlash`, and `test_drain_deletes_crowded_out_copy`.

**Cost.** The drain of a node whose flash has failed now waits until what was rebuilt from it is on other flash.
