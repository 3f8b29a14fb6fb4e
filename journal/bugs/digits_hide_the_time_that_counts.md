# digits_hide_the_time_that_counts

**Found by** a model, testing the fixes of archives.

**How it showed.** Means and files by the calendar are refused for steps that have both a `time` in `day as %Y%m%d.%f` and another in `hours since`.
Release 0.6.0 took the second.

**Cause.** Digits now count as dates, so the first outranks the second, and periods cannot be counted in it.

**Fix.** The clock is chosen among the times that count from a date, if the likeliest only spells one. We had feared that the digits would then be averaged as numbers, but each series decodes its own, whatever the clock is.

**Test.** `test_digits_hide_the_time_that_counts`.

**Cost.** None.
