# manual_shell_loop_takes_error_for_end

**Found by** a model, following up leads.

**How it showed.** The loop read one step of three, met an incomplete one, and ended with 0.

**Cause.** It never asked whether the exit code of `next` was 4.

**Fix.** The loop ends at 4, repeats at 75, and otherwise fails. The example of a restart had the same mistake, and now
deletes a result only at 5.

**Test.** `test_manual_shell_loop_takes_error_for_end` runs the manual's text.

**Cost.** None.
