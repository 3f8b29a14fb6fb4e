# upgrade_stops_running_archive

**Found by** a model, testing the upgrade from 0.4.0.

**How it showed.** The `sluice archive` of 0.4.0, running on while the nodes were upgraded, exited with 1 at the
stream's next rewind. Nothing was lost.

**Cause.** Nodes send an archive the stream's record in the ledger's own encoding, and a past rewind has gained its
kind.

**Fix.** None: it is an upgrade step, as it already was for export and import. Nodes could have sent the old encoding.
But the old archive would then take a restore's rewind for a requested one, and delete its only copy of the later rows.

**Test.** `test_upgrade_stops_running_archive` shows that the old one stops, releases nothing more, and that the new one
goes on to the right rows.

**Cost.** Archives must be restarted with the new program.
