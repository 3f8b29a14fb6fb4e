# durable_while_state_device_is_gone

**Found by** a model, checking its record of calls against the promises.

**How it showed.** While one node ran without its state device, steps were called durable that a reboot with one more lost disk gave up.

**Cause.** The ledger keeps listing an absent disk, so the trial salvage behind `durable` counted on it.

**Fix.** The ledger notes that a node has joined without its disk, and the trial counts that as lost.

**Test.** `test_durable_while_state_device_is_gone`.

**Cost.** No step is called durable meanwhile, and `status` says why.
