# paused_node_ends_pins_of_large_batch

**Found by** a model, testing these fixes.

**How it showed.** A worker held 256 steps when its former gateway resumed from a pause, and they went to another worker. No release had this.

**Cause.** That node passed on an old [list of pins](abandoned_next_keeps_step_from_workers.md). The worker had too many to send a newer one.

**Fix.** Only lists that come without a gap add up to a lease's length.

**Cost.** None.

**Tests.** `test_paused_node_ends_pins_of_large_batch`.
