# steps_set_aside_use_up_max_lag

**Found by** a model, testing workers.

**How it showed.** With `max_lag=2`, three steps were set aside. From then on each step was skipped in the entry that
completed it, in an empty memory.

**Cause.** Steps that were begun and not pinned counted as lag, which is meant for the slow rank of a group of several.
Only unopened steps could be skipped to lower it.

**Fix.** A [deserted](dead_monitor_stops_model.md) step is no lag. It needs no such bound, since it gives way when its room is
needed.

**Test.** tests/bugs/limits/test_steps_set_aside_use_up_max_lag.py.

**Cost.** Steps that wait for a second delivery come on top of the N that nobody has had.
