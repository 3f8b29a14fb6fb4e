# durable_while_ledger_needs_dead_host

**Found by** a model, testing recovery.

**How it showed.** With one of three hosts dead, steps were called durable. After a reboot that cost one more disk, the only way on was to discard
them.

**Cause.** `durable` asked about the step's own nodes, and not whether a salvage could go on.

**Fix.** The status supposes that reboot, with no disk from the dead, and asks the salvage's own rule.

**Test.** `test_durable_while_ledger_needs_dead_host`.

**Cost.** Three hosts with one dead have no durable step until it returns or is removed. Eviction does not wait for that.
