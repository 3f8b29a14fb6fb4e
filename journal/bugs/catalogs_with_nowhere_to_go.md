# catalogs_with_nowhere_to_go

**Open.** It is what remains of [full_disk_stops_repair_of_backlog](full_disk_stops_repair_of_backlog.md).

**How it shows.** A node is lost behind a deep backlog, too few disks can take pages, and memory is full or `--ledger-memory` is set. Repair and export then stop part of the way.
Steps can still be read and released in order, which ends it.

**Cause.** A repaired catalog can neither leave nor be paid for, so it keeps its turn.

**What might fix it.** An edition with one holder fewer would do for a single bad disk, but would be no safer than the data. One that is only in memory would do for any number, but its step could not be durable.

**Test.** `test_catalogs_with_nowhere_to_go`.
