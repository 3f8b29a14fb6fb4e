# k21_repeat_refused_after_upgrade

**Found by** a model, reproducing the known issues.

**How it showed.** After an upgrade from 0.1.0, repeating the put of a freed step gave `already_freed`.

**Cause.** 0.2.0's conversion left out what was remembered of freed steps, and is frozen, since that release's entries were applied to its result.

**Fix.** A ledger that has no entry of 0.2.0 is converted as before, and the freed steps are then added and freed again, with their stream's record put back. Every replica meets the first new entry in the same version, so all decide alike.

**Test.** `test_k21_repeat_refused_after_upgrade` in tests/bugs/upgrade, and the recorded logs in tests/migration.

**Cost.** The conversion encodes the old ledger once more.
