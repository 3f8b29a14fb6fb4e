# text_stops_statistics_of_a_step

**Found by** a model, testing 0.6.0.

**How it showed.** In Python, `statistics()` with no names failed on any step with text.

**Cause.** It left out only complex arrays.

**Fix.** It leaves out text too.

**Test.** `test_text_stops_statistics_of_a_step`.

**Cost.** None.
