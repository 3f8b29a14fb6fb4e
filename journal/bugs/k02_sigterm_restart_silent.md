# k02_sigterm_restart_silent

**Found by** a model, testing the known issues about loss.

**How it showed.** Nodes with `--discard-on-exit` got SIGTERM and were started again in the same job. The consumer read steps 3 and 4 and a
clean end. Steps 0 to 2 had vanished with no error.

**Cause.** The nodes deleted their copies of the ledger with their data, so they founded the cluster anew and knew of no loss.

**Fix.** Discarding deletes memory and flash, keeps the copy of the ledger, and marks the record `discarded`. A restart is then a salvage,
which tells the readers. The mark lets `down` and a new run pass. With the new recipes, SIGTERM to the nodes discards nothing at all.

**Tests.** `test_k02_sigterm_restart_silent`.

**Cost.** Each node's copy of the ledger stays in the shared folder after the job, until `down` or the next run.
