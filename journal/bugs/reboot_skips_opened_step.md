# reboot_skips_opened_step

**Found by** a model, checking recorded histories.

**How it showed.** After a reboot of all hosts, a monitor skipped a durable step that one of its ranks had open.

**Cause.** The entry that marks a step as begun waited for no disk.

**Fix.** A monitor's open of a step on flash waits until that entry is on disk. Counting every kept step as begun after a salvage would let a dead monitor stall the model.

**Cost.** One sync for each such open.

**Tests.** `test_reboot_skips_opened_step`.
