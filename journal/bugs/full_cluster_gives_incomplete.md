# full_cluster_gives_incomplete

Also `other_stream_backpressure_incomplete`.

**Found by** a model, checking a record of clients' calls.

**How it showed.** A rank waited for room in a put of its second stream. The first stream's reader got `incomplete` for it, and again for
each step that the others had run ahead.

**Cause.** The leader excused a rank only by that stream's own writer, and only if a ping fell inside a put.

**Fix.** A client reports every writer that has put since its last ping, and while a put is held up, its writers of other streams too. See
[the clocks](../fill-clocks.md).

**Test.** `FillTimeout.SparesARankThatIsHeldUpInAnotherStreamAndThenComputes`, `Ranks.ThatCatchUpAreNotLateForTheStepsAhead`, and the other
way, `Ranks.ThatPassedOverAStepAreLateThoughHeldUpInAnotherStream`.

**Cost.** Streams that wait for each other's room show only `backpressure`. A rank that uses a client for each stream, or one command for
each put, is not covered.
