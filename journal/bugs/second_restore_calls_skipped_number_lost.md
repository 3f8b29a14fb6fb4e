# second_restore_calls_skipped_number_lost

**Open.** It is a false alarm, and nothing is lost.

**Found by** a model, testing the fixes to restores.

**How it shows.** A model put steps 0 and 10, was restored after a reboot, and went on with 20. Every later restore brought all steps back, but exited
with 6 and called step 11 lost. Consumers were told so again each time.

**Cause.** A salvage may lack the ledger's last second, so the numbers between the last restored step and the model's next are in doubt. When the next
loss replaces that news, `KeepGapsOfLoss` keeps the first of them as a gap, and a gap does not say whether its step is known to have existed.

**Why it stays.** A model that counts in tens looks like one whose step 11 was lost in that second. Dropping the number would end the news of such a
loss at the next restore. Keeping the doubted numbers apart from the lost ones would mend the exit code, though not the news. That changes the
stream's record and every rule that moves a gap, and was not tried.

**Test.** `test_second_restore_calls_skipped_number_lost`, which is expected to fail.
