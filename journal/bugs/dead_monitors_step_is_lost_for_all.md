# dead_monitors_step_is_lost_for_all

**Found by** a model, testing release 0.4.0.

**How it showed.** After a reboot, a group that had released every step got `data_lost` from an old step that only a dead monitor held, and the model
was sent back to there.

**Cause.** Every step that a salvage dropped counted as lost, whoever held it.

**Fix.** A group with `max_lag` skips the complete steps that only such groups hold, and is told so as usual. The stream's newest step still counts as
lost, since a monitor is owed that one. A first step in doubt for each group was rejected: the model and `status` need one number, and it would have
stayed wrong.

**Test.** `test_dead_monitors_step_is_lost_for_all`.

**Cost.** A monitor's rank may be told that it skipped a step which it had read, if another rank had not.
