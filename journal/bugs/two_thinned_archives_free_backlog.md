# two_thinned_archives_free_backlog

**Found by** a model, testing the fix of `repeated_archive_frees_refused_backlog`.

**How it showed.** Two thinned archives that were started before an import freed its backlog unread, with exit code 0.
That fix had brought this.

**Cause.** Each took the other's provisional subscription for a group that would read the steps.

**Fix.** Only a subscription that is not provisional counts.

**Test.** `test_two_thinned_archives_free_backlog`.

**Cost.** None.
