# nameless_copies_are_read_before_they_meet

**Found by** a model, going through the known issues.

**How it showed.** Rank 0 of one copy and rank 1 of another complete a step, and a reader gets it before either copy touches the other's rank.

**Cause.** Nothing names the copies: they were started by hand, as tasks of an array, or by a launcher that shows nothing of itself.

**Fix.** In 0.6.0, [a run is named, and not guessed](../named-writers.md). Up to the read, every call is that of one right model, so all such models are refused until they have a name.

**Tests.** `test_nameless_copies_are_read_before_they_meet`, `test_launchers_name_no_run`, and the simulator's `Runs.NeverShareAStep`.
