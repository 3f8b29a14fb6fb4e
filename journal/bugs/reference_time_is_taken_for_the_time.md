# reference_time_is_taken_for_the_time

**Fixed.** **Found by** a model, in the first form of [another fix](record_counter_blocks_the_next_file.md).

**How it showed.** Files with a time in seconds were ordered by a constant `reftime`, and refused. No release had it.

**Cause.** Any date beat any name.

**Fix.** A record's coordinate with a unit of time beats a date that nothing calls the time. Means by the calendar still take that
date.

**Tests.** `tests/bugs/datasets/test_reference_time_is_taken_for_the_time.py`.
