# adios2_part_of_job_ends_stream

**Fixed,** unless a reader may be of the writers' job. **Found by** a model, reading the plugin.

**How it showed.** With `EndOfStream=Exit`, two ranks took turns without having opened the stream together. The first came to `MPI_Finalize`, and the reader
ended before the second's output, whose `Append` threw. Such a stream also ended cleanly if its program failed after `MPI_Finalize`.

**Cause.** Ranks that have not opened the stream may be its readers, for which `MPI_Finalize` waits. So the writer ended it there.

**Fix.** A reader or observer that may be of that job says so, and the stream's record keeps one flag. A reader of the plugin is not of it if it has its whole job, or no MPI. Any other is not if its process has no MPI library.
While a writer is in `MPI_Finalize`, a thread asks for the flag, and ends the stream only once it is set. Otherwise the stream waits for the exit code.

| Option | Verdict |
|---|---|
| A barrier of the whole job in the hook | Not built. Ranks that never loaded the plugin would not join it |
| End it if `MPI_Finalize` has not returned after some seconds | Not built. A rank may compute for minutes before its turn |
| The gateway gives the end only to such readers | Not built. It needs no polling, but a new state for every lease, and the later `Append` could not know who had left |
| Only the plugin's readers say it | Not built. A Fortran reader in the same `mpiexec` would hang |

**Left.** With such a reader the stream ends as before. The reader must end before the exit code exists, and nothing tells a rank that has a turn to come from one that has none.
A separate MPI job of readers that does not use the plugin counts as such a reader, since the library calls no MPI. So does the record after one has left.

**Checked** by a model that wrote none of this, which finds no fix for that rest. Open MPI's `MPI_Finalize` waits for every rank, so a reader in the job must be told something before any exit code exists.

| What the reader could get | Why not |
|---|---|
| Nothing, until the exit | The job hangs |
| An error in place of the end | Every coupled job that succeeds would fail |
| The end, once all other ranks are readers or in `MPI_Finalize` | A rank that never loaded the plugin is neither, so that hangs too |
| The end only if its run's name is the writer's | It would spare separate jobs of readers, but the programs of one `mpiexec` may have two names, and then hang |

The steps that the reader got are whole, and a later turn's `Append` throws. So the job fails, and only the reader's end is false. `test_adios2_reader_of_the_job_misses_its_failure` is expected to fail.

**A hang that the fix brought.** An observer that opened steps by number never said so. A reader that began before the stream existed said so again only after its first step, which it may never get.
Either then waited for an end that waited for it. One that has had no step now repeats it while it waits, after 1 s at first and after 30 s at last. An observer says it only when it has to wait,
so the plugin's other ranks and the dataset view, which open steps that are there, do not count. A flag in every open would need no repeats, but a new field and a new answer in the protocol.

**Cost.** A rank that waits in its job for an outside reader's end now needs `EndOfStream=Close`, as a whole job already did. A reader that has MPI sends one more command.

**Tests.** `test_adios2_part_of_job_ends_stream`, `test_adios2_part_of_job_fails_after_finalize`, `test_reader_without_a_step_hangs_finalize`, and `test_a_stream_ends_for_a_reader_that_*`.
