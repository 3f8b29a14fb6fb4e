# drain_onto_nodes_without_flash_never_ends

**Found by** a model, testing the operator's tools.

**How it showed.** Two nodes without flash joined three with a backlog on flash. A drain was accepted, and never ended. With one such node it was refused.

**Cause.** A fragment was counted against a host only if exactly one host could take it. Otherwise all flash counted, even on hosts that hold the rest of the stripe.

**Fix.** Hosts with no free flash are no candidates, and a fragment with no candidate refuses the drain. See [the design](../needed-steps.md).

**Test.** `test_drain_onto_nodes_without_flash_never_ends` in tests/bugs/room.

**Cost.** The check still skips catalogs that are away, and stops after 200,000 stripes.
