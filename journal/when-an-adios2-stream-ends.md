# When an ADIOS2 stream ends

A program that writes files often opens, puts and closes at each output. In 0.4.0 each such `Close` ended the stream, so
[a reader that kept up ended after one output](bugs/adios2_append_ends_running_reader.md). Nothing in ADIOS2's calls
tells that `Close` from a final one.

## Options

Only the last was built. The others were judged by the programs that they would break.

| Option | What it breaks |
|---|---|
| Every stream ends when its program exits | A model that writes a mesh, closes it and goes on with its fields. Its reader waits for the mesh's end, and the fields stall. So does a script that waits for its reader |
| The reader waits `OpenTimeoutSecs` for the writer to return, and then ends | Outputs are often minutes apart, so the false end stays. A program with a stream for each output loses a minute each time |
| The same, but then it throws | The mesh's reader fails |
| Refuse every later `Append` unless a parameter says what `Close` means | Every appending program, also those whose reader runs afterwards |
| Take the first `Close` at its word, and learn from the first `Append` | Chosen |

## What 0.5.0 chose

A program that never appends sees no change. One that comes back keeps its writers open after each later `Close`, so
that a kill still reaches readers as a lost writer. They are closed from an attribute of `MPI_COMM_SELF`, which
`MPI_Finalize` deletes first. `atexit` alone would be too late where writer and reader share one MPI job.

Only the gap after the first `Close` stays in doubt. The `Append` that follows it opens its writers, and then looks
whether some group has come to the last step. In that order, no reader can reach the end unnoticed. If one may have, the
`Append` throws and names the parameter `EndOfStream`. That can happen only at a run's second output, when a failure is
still cheap. The reader itself has had a clean end by then, and nothing can take that back.

## Why that first end stayed

Take two models whose calls are the same up to their first `Close`. One then computes and appends. The other waits for
its reader to end. The reader's `BeginStep` has seen the same in both, so an answer fails the first and a wait hangs the
second. BP5 answers `EndOfStream` there too.

## The writer must say

No answer is right for both models, but a refusal is wrong for neither. Since 0.6.0 a writer's `Open` throws unless
`EndOfStream` is set, and the learning above is deleted. Its users edit that XML anyway, and the error comes before any step.
The manual's XML has `Exit`: if that is the wrong choice a reader waits, whereas a wrong `Close` ends it early.
`Append` after `Close` stays allowed, for those who start a reader anew for each output.

## A failure after `MPI_Finalize`

In 0.5.0, a program that called `MPI_Finalize` and then exited with 1 had ended its streams. We held that no fix was possible,
and a review agreed: to wait for the exit code would hang a reader in the same MPI job, for which `MPI_Finalize` waits, and a
program that then waits for its reader.

**A second review found that only half true.** A job whose ranks have all opened the stream to write has no rank that is there only
to read it, and a program that waits for its reader now says so with `Close`. Such a stream therefore waits for the exit code, as
a Python program's already did, and the code that looked for Python is deleted. Since `MPI_Finalize` waits for all ranks, that also
keeps the stream open for ranks that have a turn to come.

**Cost.** A program that leaves by `_exit(0)` is reported as lost. One that waits for its reader after `MPI_Finalize` needs `Close`.

The claim stands only where [a reader says that it may be of the job](bugs/adios2_part_of_job_ends_stream.md).

| Rejected for it | Why |
|---|---|
| `Exit` always waits for the exit, and a third value serves a reader in the same job | `mpiexec writer : reader` is common, and would hang with the manual's XML |
| Ask `MPI_APPNUM` whether the job has other programs | One program may split into writers and readers |

## A step of attributes alone took three tries

BP5 makes a step for a stream that is closed without one, which keeps its attributes. The plugin did so too for a while.
But a program that makes an empty stream and then appends had its outputs numbered from 1, so its unchanged `FirstStep`
discarded a good one (`test_adios2_empty_open_shifts_outputs`). That was undone.

In the second try, the step only stood in for outputs. Rank 0 put it as the stream ended, and an `Append` of the same
ranks took its place. That was undone too, for three reasons:

- Ranks or programs that had not made the stream appended after it, so outputs were shifted again.
- A rerun was refused over the unread step of a stream that nobody reads.
- A put from an exit handler crashed, since the thread's own storage was gone by then.

In the third, which stays, the attributes belong to the stream. `Close` leaves them in its record in the ledger, where a
first step or a rewind deletes them. A reader that comes to the end without having had a step is given them as one. So
no number is taken, no rerun is refused, and nothing is put at an exit. Nobody releases them either. The ledger
therefore keeps them only within the streams' share of its memory, and of a dormant stream only that there were some.
