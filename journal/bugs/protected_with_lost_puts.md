# protected_with_lost_puts

**Found by** two models, one testing the store and one reproducing suspected losses. Also `k02_protected_with_lost_put`.

**How it showed.** A step lost more than its parity covers while it was filling. `status` showed it as `filling`, and said
protected.

**Cause.** Status showed `lost` only for complete steps, and `protected` was worked out from what it showed.

**Fix.** A step shows as `lost` in every state. A stream also shows from which step a salvage put it in doubt, which status had
hidden in the same way.

**Tests.** `ProtectedTest.ALossInAStepThatIsFillingShows` and `AStreamShowsWhatASalvagePutInDoubt`.

**Cost.** `lost` no longer implies complete: `missing_count` tells.
