# status_misses_returned_coordinator

**Found by** a model, running the tests over and over.

**How it showed.** In `test_further_odd_folder_discards_every_step`, `sluice recover --accept-loss` once said that more was at stake than when it began, though nothing had changed.
Polling for 7 s showed a status that named no missing node in one run of three. It had the salvage's coordinator as down.

**Cause.** A status does not wait for the reports of nodes that the ledger lists as dead. Without a leader such a node cannot rejoin, and yet may coordinate the salvage. Its report counted only if it was not the last.

**Fix.** A gateway with no leader also waits for each dead node to which it has a working link.

**Not taken.** The command could pass over answers that name nothing. But [its consent must not grow](accept_loss_widens_to_every_step.md).

**Test.** `ConsentTest.RestsOnAStatusThatHearsRunningNodesWhichAreListedAsDead`.

**Cost.** Such a status can take a second longer just after that node was paused.
