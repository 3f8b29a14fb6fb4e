# restore_skips_step_lost_to_observers

**Found by** a model, testing the fixes to recovery.

**How it showed.** After a reboot, `import --restore` skipped a saved step that had stayed only for observers, as freed. They go on getting
`data_lost`. The fix of `reboot_loses_finished_kept_stream` has brought this.

**Cause.** A salvage counts that step as freed, since all its groups had released it, and an import knows no more than that.

**Fix.** None yet. The step can only be put again after a rewind, which would give it to those groups again. The earlier fix stays, since without it
every such reboot stops the stream's next writer.

**Test.** `test_restore_skips_step_lost_to_observers`, which is expected to fail.

**Cost.** The saved step stays in its folder.
