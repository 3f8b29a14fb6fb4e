# export_drops_restored_steps

**Found by** a model, testing the operator's tools.

**How it showed.** Steps were restored by a rewind and an import, the model went on, and the hosts rebooted again. The next export dropped them from the backup.

**Cause.** The index still had their first attempt, so the restore's own rewind counted as having discarded them.

**Fix.** An import's receipt says in which attempt it put the step, and an export takes that. Keeping every step that a loss covers was the finder's idea, but would bring back steps that really were rewound before the loss.

**Test.** `test_export_drops_restored_steps` in tests/bugs/export.

**Cost.** A few bytes. An import that can leave no receipt [needed more](export_drops_restored_steps_again.md).
