# restore_skips_steps_of_later_attempt

**Found by** a model, testing the operator's tools.

**How it showed.** The state folders were put back to before a rewind, and a newer export was restored. It exited with 0, and skipped two
unread steps as "freed since". A stream that the export had closed stayed open.

**Cause.** A freed number stood for the saved step, though the folder was of a later attempt than the cluster had ever reached. An export
asks whether the cluster has passed its landmark, and an import did not.

**Fix.** The import asks too. If the cluster has not passed it, the two lists of rewinds are compared, and what the cluster has from before
the folder's later rewinds is outdated. A restore rewinds over that, and a plain import refuses. See [a restore across lost
history](../restores-across-lost-history.md).

**Test.** tests/bugs/nodes/test_restore_skips_steps_of_later_attempt.py.

**Cost.** None.
