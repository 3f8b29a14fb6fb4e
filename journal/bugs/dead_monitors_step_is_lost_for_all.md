# dead_monitors_step_is_lost_for_all

**Found by** a model, testing release 0.4.0.

**How it showed.** After a reboot, a group that had released every step got `data_lost` from an old step that only a dead monitor held, and the model
was sent back to there.

**Cause.** A stream had one first step in doubt, whoever held that.

**Fix.** Steps that only groups with a `max_lag` hold do not count for the stream. Each of those groups has a first lost step of its own. Our first
try had them skip such steps. The simulator refused that in 8 of 1,000 seeds, since a step that a group has opened is never skipped.

**Test.** `test_dead_monitors_step_is_lost_for_all`.

**Cost.** None.
