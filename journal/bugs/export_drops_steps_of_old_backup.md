# export_drops_steps_of_old_backup

**Found by** a model, testing the operator's tools.

**How it showed.** A backup by 0.2.0, an upgrade and a reboot. The next export dropped the saved steps, if the stream had ever been rewound that far, even before they were put.

**Cause.** That format does not give attempts, and its steps were taken for the first one.

**Fix.** Where such a step may have been lost, and may have been rewound, the export leaves the folder alone and says so. Either guess can be wrong: one loses the only copy, and the other brings back a discarded step.

**Test.** `OldBackup` in tests/migration.

**Cost.** Such a stream needs another folder until it is restored.
