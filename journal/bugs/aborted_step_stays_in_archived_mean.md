# aborted_step_stays_in_archived_mean

**Fixed.**

**Found by** a model, reading the manual's history.

**How it shows.** A step with bad values was aborted after the archive had read it. It stayed in the day's mean, and nothing in the store showed that.

**Cause.** An abort is no news for a group that has released the step, and the archive never looked at the stream's aborts.

**Fix.** It compares them with its log before each round, names each, and lists them in the store's attribute `sluice_aborted_steps`. Release 0.5.0 did no more.
A step is also aborted to free what a slow group holds, and the archive then has its only copy. Nor can one step be taken out of a minimum once later ones are in it.
So the row is now [set aside and masked](../masked-rows.md).

**The price.** None. An abort after the archive has ended shows only if that is run again.

**Tests.** `tests/bugs/archive/test_aborted_step_stays_in_archived_mean.py`.
