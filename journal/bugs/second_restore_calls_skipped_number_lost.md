# second_restore_calls_skipped_number_lost

**Found by** a model, testing the fixes to restores.

**How it showed.** A model put steps 0 and 10, was restored after a reboot, and went on with 20. Every later restore brought all steps back, but exited
with 6 and called step 11 lost. Consumers were told so again each time.

**Cause.** A salvage may lack the ledger's last second, so the numbers between the last restored step and the model's next are in doubt. When the next
loss replaces that news, `KeepGapsOfLoss` keeps the first of them as a gap, and a gap does not say whether its step is known to have existed.

**Fix.** The gap is marked `doubted`, and no restore fails for lack of such a one. Consumers are still told, since a model that counts in tens looks
like one whose step 11 was lost in that second. The error now says "if it was ever put". See [The fate of each step](../fates-of-steps.md).

**Cost.** A gap that release 0.5.0 has noted has no such mark, and still counts as lost.

**Tests.** `test_second_restore_calls_skipped_number_lost`, and `test_second_restore_still_names_a_step_that_was_put`.
