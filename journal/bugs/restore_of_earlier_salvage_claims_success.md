# restore_of_earlier_salvage_claims_success

**Open.** Consumers are told of the loss, but the operator is not.

**Found by** a model, reading the rules of migration.

**How it shows.** Nodes of 0.4.0 salvaged their ledger, and were upgraded. A restore from a backup that lacked the last two steps exited with 0, as it
would have under 0.4.0.

**Cause.** That release kept no list of the steps that a salvage dropped, so a whole backup looks like an older one.

**Why it stays.** No rule of migration can make up the list. Exiting with 6 after every such salvage would fail each whole restore too.

**Test.** `test_restore_of_earlier_salvage_claims_success`, which is expected to fail, and `test_consumers_hear_what_an_earlier_salvage_lost`.
