# monitors_of_finished_members_stop_the_next

**Found by** a model, testing the limits.

**How it showed.** An ensemble's members ran in turn, each with a monitor that was down. Each closed stream kept its last step for that, and the fifth
member got `backpressure` for good.

**Cause.** `SkipInAnyStream` spares one step of each stream, since its window has a place for it. A closed stream has no window.

**Fix.** **Open.** Nothing was tried.

**Test.** `test_monitors_of_finished_members_stop_the_next`, which is expected to fail.

**Cost.** None.
