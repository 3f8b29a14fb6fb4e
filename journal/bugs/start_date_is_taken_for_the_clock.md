# start_date_is_taken_for_the_clock

**Found by** a model, testing archives' means. **It is open.**

**How it showed.** `time` was in `day as %Y%m%d.%f`, and each step also had `start`, the run's first hour, which never changed. `--mean month` made one mean of January and February,
and exited with 0. So does 0.6.0.

**Cause.** `Clock::Among` in `src/archive/time/clock.cpp` takes any other number that has dates. This comes from reading the code.

**Fix.** None was tried, for lack of time. A clock that stands in for the likeliest time must advance when that does, or the means must be refused.

**Test.** [test_start_date_is_taken_for_the_clock.py](../../tests/bugs/archive/test_start_date_is_taken_for_the_clock.py).
