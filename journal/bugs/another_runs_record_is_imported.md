# another_runs_record_is_imported

**Found by** a model, testing backup and upgrade.

**How it showed.** Another run's export went into a running stream with exit code 0, because the numbers of its saved steps were free.

**Cause.** The test for a stranger looked only at the folder's first saved step.

**Fix.** A folder is also another run's if its record has freed a number that a writer has used here. That does not hold for a stream that
comes back to a cluster among its ancestors. `--skip-gaps` still mixes the two.

**Test.** tests/bugs/nodes/test_another_runs_record_is_imported.py.

**Cost.** None.
