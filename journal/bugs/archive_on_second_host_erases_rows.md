# archive_on_second_host_erases_rows

**Fixed. It lost data.** It was also reported as `archive_lock_does_not_span_hosts`.

**Found by** a model, testing the archive.

**How it shows.** An archive stalled on its file server, and the same command was run on another host. The first came back, and cut the second's released steps
off the log.

**Cause.** The lock was on the folder itself, and such a lock never leaves its host.

**Fix.** Part 0, each other part and `prune` also lock a regular file, and fail if they cannot. Part 0 holds a lease in the ledger too, which a thread renews
whatever the disk does. Before it writes rows or the log, it checks the lease, and that the folder's last order is its own. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** A ledger entry every 2 s, and a wait of 20 s after a kill on another host. A file system without `flock` is refused. **Not covered:** where locks
stay within a host, a part 0 that is paused in the middle of a write for over 20 s, or another part that stalls, can still finish that write after its successor
has begun.

**Tests.** `tests/bugs/archive/test_archive_on_second_host_erases_rows.py` and `tests/bugs/archive/test_archive_lock_does_not_span_hosts.py`.
