# archive_of_other_group_erases_rows

**Found by** a model, testing the operator's tools.

**How it showed.** A second archive, with a group of its own, was given the first one's folder, on a host that did not see its lock. It took the
folder at once. When it was slow to start, the steps that the first had saved and released meanwhile were erased, and not set aside.

**Cause.** Without locks only the lease keeps a second archive out, and that was for one group. `SeriesStore::Open` took the folder over, and then
wrote the log as it had been read before.

**Fix.** An archive also waits for another group's lease on the same folder. And it reads the folder again once it has taken it over, which covers an
archive of another stream or cluster.

**Test.** `test_archive_of_other_group_erases_rows`.

**Cost.** The log is read twice at the start. A group whose archive was killed on another host delays each start of another group's in that folder by 20 s.
Without locks, an archive of another stream can still take a folder that has no step yet, and one of
another cluster a folder that has. The first then exits with 75, and loses nothing.
