# upgrade_stops_running_archive

**Found by** a model, testing the upgrade from 0.4.0.

**How it showed.** The `sluice archive` of 0.4.0, running on while the nodes were upgraded, exited with 1 at the
stream's next rewind. Nothing was lost.

**Cause.** Nodes send an archive the stream's record in the ledger's own encoding, which had gained fields.

**Fix.** A request says which format its sender decodes. For 0.4.0's, the converter that opens old ledgers runs
backwards. It was first called an upgrade step, because the old archive would take a restore's rewind for a requested
one, and delete its only copy of the later rows. A second reader showed that this holds only for streams that have had
such a rewind. Those still get the new encoding, which stops the old program.

**Test.** `test_upgrade_stops_running_archive`.

**Cost.** About twenty lines.
