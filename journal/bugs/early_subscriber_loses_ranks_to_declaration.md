# early_subscriber_loses_ranks_to_declaration

**Found by** a model, testing groups.

**How it showed.** An analysis subscribed with four ranks, and the model then declared its name with two. Ranks 0 and 1 read their quarters and freed each step. The others ended cleanly with none.

**Cause.** The sizes were compared only when subscribing, and a later declaration won in silence.

**Fix.** Such a step is owed to the larger number of ranks. [The design](../who-is-owed-a-step.md) has the other options.

**Cost.** A stale subscription of a larger size holds the steps until the group subscribes with its present size, or unsubscribes.

**Tests.** `test_early_subscriber_loses_ranks_to_declaration` and `OwedSteps.GoToAsManyRanksAsHaveSubscribedUntilThoseLeave`.
