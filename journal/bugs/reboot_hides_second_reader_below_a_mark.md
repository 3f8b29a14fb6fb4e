# reboot_hides_second_reader_below_a_mark

**Found by** a model, testing the fixes of recovery.

**How it showed.** An earlier program had released step 9 by number. A second reader took steps 1 to 8 of a busy analysis, and all hosts rebooted. The
analysis went from step 0 to step 10, untold.

**Cause.** [After a salvage](reboot_hides_second_reader.md), a reader took every mark below the highest that it had inherited for one that had come
back.

**Fix.** Marks can come back only if some had been pushed out, so it does that only if it inherited a full set. A second reader below four such marks
is still missed across a reboot. To close that, a salvage would have to say where it cut the ledger.

**Test.** `test_reboot_hides_second_reader_below_a_mark`.

**Cost.** None.
