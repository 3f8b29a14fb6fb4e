# restore_skips_step_lost_to_observers

**Found by** a model, testing the fixes to recovery.

**How it showed.** After a reboot, `import --restore` skipped a saved step that had stayed only for observers, as freed.
They went on getting `data_lost`. The fix of `reboot_loses_finished_kept_stream` had brought this.

**Cause.** A salvage counts that step as freed, since all its groups had released it, and an import knew no more than
that.

**Fix.** The stream's image names the step, and an import that has that very step declares it again, as released by
every group. The stream stays closed if it was. A rewind, which at first seemed the only way, would have given the step
to those groups again.

**Test.** `test_restore_skips_step_lost_to_observers`.

**Cost.** A flag in the import's command.
