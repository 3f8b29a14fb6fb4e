# digits_hide_the_time_that_counts

**Found by** a model, testing the fixes of archives.

**How it showed.** Means and files by the calendar are refused for steps that have both a `time` in `day as %Y%m%d.%f` and another in `hours since`.
Release 0.6.0 took the second.

**Cause.** Digits now count as dates, so the first outranks the second, and periods cannot be counted in it.

**Fix.** **Open.** To prefer the second as the clock would average the digits as numbers again. The archive needs a time for periods that may differ
from the one that it decodes.

**Test.** `test_digits_hide_the_time_that_counts`, which is expected to fail.

**Cost.** None.
