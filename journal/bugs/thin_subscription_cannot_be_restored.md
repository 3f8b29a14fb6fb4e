# thin_subscription_cannot_be_restored

**Found by** a model, trying other testers' suspicions.

**How it showed.** A whole backup was refused, since "the folder lacks its step 1", which the only subscriber did not
take.

**Cause.** The restore wanted a copy of every freed step that its rewind would discard.

**Fix.** It needs none of a step that the export shows as freed before any group had reached it.

**Test.** `test_thin_subscription_cannot_be_restored`.

**Cost.** None.
