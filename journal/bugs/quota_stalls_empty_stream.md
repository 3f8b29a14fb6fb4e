# quota_stalls_empty_stream

**Found by** a model, testing room.

**How it showed.** Under a cap of 30 MiB, a stream put one step in small pieces. Its second step waited for ever in an empty cluster.

**Cause.** Admission asked for what the last step had taken, which was above the cap. The verdict of `too_large` left that guess out, so the step was neither admitted nor refused.

**Fix.** A forecast is cut to what the cap holds, and a needed step does without it. See [the design](../needed-steps.md).

**Test.** `test_quota_stalls_empty_stream` in tests/bugs/room.

**Cost.** None is known.
