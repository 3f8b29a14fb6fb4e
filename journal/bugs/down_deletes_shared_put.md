# down_deletes_shared_put

**Found by** a model, testing the operator's commands.

**How it showed.** A rank had put only a shared array, without sealing. `down` exited with 0 and deleted the cluster.

**Cause.** Whether a step has an acknowledged put is told by its written bytes in the status. Shared values live in the ledger, and added
nothing to those.

**Fix.** The status counts each shared value once among the written bytes.

**Tests.** `test_down_deletes_shared_put`.

**Cost.** None.
