# duplicate_id_silences_node

**Found by** a model, following other testers' leads.

**How it showed.** The command that had added five nodes was run again with other folders. The twins made healthy nodes look silent, and
after a restart replaced them.

**Cause.** Any process may introduce itself under any id, and join in its holder's place.

**Fix.** A node with no record refuses an id whose memory is in use on its host. One past the founders also asks the cluster, and refuses an
id that answers.

**Tests.** `test_duplicate_id_silences_node`.

**Cost.** A new node's start takes one `status` longer.

**Still open.** A twin of a founder on another host is not caught, nor one that has a record already. Asking would delay every founding, so
this belongs in the ledger's `Join`. `test_a_twin_of_a_founder_is_refused` shows it.
