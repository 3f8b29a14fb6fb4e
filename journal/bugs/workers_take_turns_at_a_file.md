# workers_take_turns_at_a_file

**Found by** a model that tested 0.6.0.

**How it showed.** A pool's worker saw the length that the file had at its own last close. Its close failed, and took three records from the stub.

**Cause.** A process read the notes once, and kept its writer for life. A new note cut all later ones.

**Fix.** Every open reads the notes' new end, and a process that finds another's entries opens a new writer. Only a leg's entry cuts notes, and nobody appends behind entries that it has not read. See [the design](../netcdf-notes.md#the-notes).

**Test.** [test_workers_take_turns_at_a_file.py](../../tests/bugs/netcdf/test_workers_take_turns_at_a_file.py).

**Cost.** One read of the notes and one round trip at each open.
