# stale_node_drops_running_step

**Found by** a model, testing recovery.

**How it showed.** One node that started with the folder of an earlier cluster made a healthy one drop acknowledged puts, and stop every writer.

**Cause.** Meeting another founding put every stream in doubt, as after a salvage.

**Fix.** Nothing that this founding acknowledged can be missing from its own ledger. It now only notes that it may lack streams, and tells consumers
of the steps before each stream's first.

**Test.** `test_stale_node_drops_running_step`, and `FoundingsTest`.

**Cost.** None.
