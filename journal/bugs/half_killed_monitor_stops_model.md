# half_killed_monitor_stops_model

**Open.** Found by a model, testing the fix of [dead_monitor_stops_model](dead_monitor_stops_model.md). 0.6.0 has it too.

**How it shows.** A group of several ranks with `max_lag` dies with a step open, where memory holds only that one. The model
gets `backpressure` until the group returns or unsubscribes.

**Cause.** The ledger cannot tell whether all of the ranks have had the step, so a skip might have them see different steps.

**Tried.** Counting releases and unpins, which gave that wrong answer, and was undone.

**Test.** tests/bugs/limits/test_half_killed_monitor_stops_model.py, which is expected to fail.
