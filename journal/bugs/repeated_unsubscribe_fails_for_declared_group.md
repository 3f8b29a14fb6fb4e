# repeated_unsubscribe_fails_for_declared_group

**Found by** a model, testing the core.

**How it showed.** Repeating the `unsubscribe` of a declared group's workers failed once the model had declared another step.

**Cause.** That declaration took the group off the list of those that had left.

**Fix.** The call succeeds for a declared group that has ever subscribed, which the stream's record of sizes shows.

**Cost.** After a stream's first 256 groups, it also succeeds for a declared group that never subscribed.

**Tests.** `test_repeated_unsubscribe_fails_for_declared_group`.
