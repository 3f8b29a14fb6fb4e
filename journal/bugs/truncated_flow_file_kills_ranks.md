# truncated_flow_file_kills_ranks

**Found by** a model, testing the clients.

**How it showed.** Something emptied `/dev/shm/.sluice-flow-*`, and every rank of the host died of `SIGBUS` at its next transfer.

**Cause.** The ranks mapped a file that others could shrink.

**Fix.** They share a System V segment, which has a fixed size. It is marked for removal at once, so it goes with its last user, and Linux still lets others attach it by number. The file only
lists such numbers, each with a random mark that is also in the segment. Those who race append theirs, and all take the first that exists, so nobody waits for a lock.

A sealed `memfd` would have to be passed through a socket by a process that may be stopped. A handler for `SIGBUS` is not the library's to install.

**Test.** `test_truncated_flow_file_kills_ranks`, and `NeighboursTest.TheirMemoryOutlastsTheFilesContents`.

**Cost.** Containers share a budget only if they also share an IPC namespace. A process that is killed between two system calls leaves one untouched segment.
