# restore_stops_at_released_step

**Found by** a model, testing the operator's tools.

**How it showed.** After one release since the backup, a restore rewound the stream and then put nothing back.

**Cause.** A freed step was known only by an import's receipt, even in the cluster that it was exported from.

**Fix.** A restore skips a freed step that the cluster is known to have had, if nobody has rewound it since.

**Test.** `test_restore_stops_at_released_step`.

**Cost.** None.
