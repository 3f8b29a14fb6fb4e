# first_monitor_frees_waiting_steps

**Found by** three models, testing groups, the manual's recipes and archives. The others named it `first_thin_subscriber_frees_unread_steps` and `thin_archive_frees_waiting_steps`.

**How it showed.** Six acknowledged steps named no consumers, and waited for the analysis. A monitor with `max_lag=1` subscribed first, and five were freed. The analysis ended cleanly without them.

**Cause.** Any subscription that began at or before a step ended its wait, whether or not it took the step. Unsubscribing the analysis beside a monitor freed its backlog in the same way, as did an import into a cluster where a monitor had subscribed.

**Fix.** A new group that would leave out or might skip a waiting step is refused, unless it says where it starts. A step that is waiting goes on doing so until a group takes it that cannot skip it. The stream's record lists those steps, so an export carries the wait. A step that a group only missed, when it widened its options, does not count as taken. The leader's abort of a step that only monitors hold is judged again when it is applied. [The design](../who-is-owed-a-step.md) has the other options.

**Cost.** A lone monitor that starts after its model must give `from_oldest` or `first_step`. The backlog of a group that unsubscribes keeps its room.

**Tests.** Those of the three names, `OwedSteps.*` and `test_imported_steps_still_wait_beside_an_early_monitor`.
