# upgrade_stops_running_archive

**Found by** a model, testing the upgrade from 0.4.0.

**How it showed.** The `sluice archive` of 0.4.0, running on while the nodes were upgraded, exited with 1 at the
stream's next rewind. Nothing was lost.

**Cause.** Nodes send an archive the stream's record in the ledger's own encoding. That has gained fields, for rewinds,
losses and steps that wait for a subscriber.

**Fix.** **Still open.** It was first called an upgrade step, because the old archive would take a restore's rewind for
a requested one, and delete its only copy of the later rows. A second reader showed that this holds only for streams
that have had a restore. For the others, nodes could send the old encoding, which has not been tried.

**Test.** `test_upgrade_stops_running_archive`, which also shows that the new program goes on to the right rows.
