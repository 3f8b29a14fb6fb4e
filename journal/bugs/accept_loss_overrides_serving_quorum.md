# accept_loss_overrides_serving_quorum

**Found by** a model, testing recovery.

**How it showed.** During a partition, an accepted loss on the side with most nodes discarded the steps of the side that had the voters and was
serving.

**Cause.** A majority of the nodes was taken as proof that the silent ones could not be serving. Serving takes only a majority of the voters.

**Fix.** Silent nodes in more domains than the parity covers are never given up. Counting voters would not do, since a node with no log does not know
them.

**Test.** `test_accept_loss_overrides_serving_quorum`, and `AcceptedLossTest`.

**Cost.** After the destruction of more hosts than the parity covers, their nodes must be started empty before the loss can be accepted.
