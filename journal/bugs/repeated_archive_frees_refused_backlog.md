# repeated_archive_frees_refused_backlog

**Found by** a model, testing the fixes to the archive.

**How it showed.** A thinned archive refused to free an imported backlog, and freed it when the same command was run
again. So did one that had been killed before the import.

**Cause.** It took its own subscription from the first run for the user's consent. The check for other subscribers never
worked either, since it read an image that has no releases. The second run had hidden that.

**Fix.** The ledger notes that a subscription is provisional, until the archive meets a writer's step or somebody else
subscribes the group. To unsubscribe at the refusal was rejected: the rest of the import could then be freed unread, and
a kill would get round it.

**Test.** `test_repeated_archive_frees_refused_backlog` and `test_killed_archive_frees_imported_backlog`.

**Cost.** A flag in the command and in the subscription. A script that merely repeated the archive now stops each time.
