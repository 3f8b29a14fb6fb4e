# status_hides_unreadable_step

**Found by** a model, testing the fixes to the commands that delete data.

**How it showed.** The text of `status` left out an unreadable step behind a readable one.

**Cause.** It names the oldest step in each state, and being unreadable is no state.

**Fix.** It names the oldest unreadable one too.

**Test.** `test_status_hides_unreadable_step`.

**Cost.** None.
