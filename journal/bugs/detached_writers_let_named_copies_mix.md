# detached_writers_let_named_copies_mix

**Found by** a model, testing writers.

**How it showed.** Two Slurm jobs used one stream, and their ranks detached after each put. A rank of the second completed a step that the first had begun.

**Cause.** A launch with no attached writer passed for one that had ended.

**Fix.** [A step opens only when one run has all of it](mistyped_rewind_mixes_two_runs.md), so what readers get no longer rests on a guess of whether the first run lives.

**Cost.** None beyond that.

**Tests.** `test_detached_writers_let_named_copies_mix`.
