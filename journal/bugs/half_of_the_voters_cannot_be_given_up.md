# half_of_the_voters_cannot_be_given_up

**Found by** a model, testing the fixes of recovery.

**How it showed.** With two of four voters named as gone, the cluster chose a leader for ever. No release had this: [the fix for a gone
minority](gone_minority_drops_logged_steps.md) caused it.

**Cause.** Two logs of four meet every majority, so the group was refounded. But two seats of four elect nobody.

**Fix.** Gone voters count as empty only if the rest are a majority. Otherwise it is a salvage, as before.

**Test.** `test_half_of_the_voters_cannot_be_given_up`.

**Cost.** None.
