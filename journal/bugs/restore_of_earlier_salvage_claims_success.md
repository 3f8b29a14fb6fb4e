# restore_of_earlier_salvage_claims_success

**Found by** a model, reading the rules of migration.

**How it showed.** Nodes of 0.4.0 salvaged their ledger, and were upgraded. A restore from a backup that lacked the last two steps exited with 0, as it
would have under 0.4.0.

**Cause.** That release kept no list of the steps that a salvage dropped, so a whole backup looks like an older one.

**Fix.** No rule of migration can make up the list, but one can say that it is lacking. The restore then exits with 6, and names the first step that the
folder may lack.

**Cost.** A whole restore after such a salvage exits with 6 too. So does one after a salvage under 0.5.0 that listed no step and could not vouch for its
list, since the two records are the same.

**Tests.** `test_restore_of_earlier_salvage_claims_success`, and `test_consumers_hear_what_an_earlier_salvage_lost`.
