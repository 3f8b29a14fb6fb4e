# What a record of the netCDF layer holds, and when it leaves

## The problem

Models that tested 0.6.0 found thirty bugs here, and they had three roots. The layer kept no account of which elements a program had
written, so what a crash or a rewind dropped came back as fill values. It took any close for the end of a record. And it served
PnetCDF's calls as they came, so ranks agreed at other moments than the real library makes them.

## Written values never become fill

A record's **coverage** says, for each variable that is not whole, which elements it has. A note keeps that of a record that has left.
The file's **arrears** keep that of values which no step holds: open records at a sync, withheld ones, and those that the program's own
rewind discarded. A record leaves only if it covers both. A file that is opened again cannot skip records.

| How to say which elements | Finding |
|---|---|
| Their number, as ranks did | The eastern half passed for the western |
| A digest of a bitmap, as one process did | It cannot be added up over ranks, and cannot show that one set includes another |
| A sum of `H(end) - H(first)` over the runs | **Chosen.** Terms cancel where runs meet, so it depends neither on the calls nor on who made them. It costs a hash for each run, and one reduction |
| That, and up to 16 runs | Our first try at inclusion. Within ten minutes a tester's inner points of one level, 28 runs, refused a restart that wrote three levels |
| That, and up to 16 lattices of runs | **Chosen.** A box is one lattice. Ranks gather their runs only for a hash that they have not seen |

An irregular set, such as the sea, is covered only by itself, by the whole variable, or by a record that had just that set at one of its
syncs. Otherwise the restart is refused, and told the `sluice rewind` that lifts it.

To write open records to disk at each sync would refuse nothing. But a model that syncs after each variable would then write all its
output to the disk that Sluice is there to spare.

We first dropped the arrears of any record that a step holds. That forgot a synced overwrite whose rewind had not come yet, and the next
leg went on behind the old values. The arrears now name such a record.

A rewind by hand lifts the arrears, but it must be newer than they are. So they keep the count of such rewinds that they have seen. A file
that had no stream could not ask, and learns the count at its first refusal.

PnetCDF's `fill_var_rec` writes a whole variable, but programs call it for all variables before they write any. So it counts only for a
variable that is then written too, and only at a sync. To count it when a later record begins would refuse a program that fills all its
records, and then writes them level by level.

## A short last record waits

The old rule looked for an exception, a handler or the exit on the stack. Each language has another way to hide those. Now a closed
record that lacks what **all** earlier ones had is put without a seal, whoever closes it. That spares a variable that comes every tenth
time, which had made us reject "less than the record before". The common coverage travels in the notes, so it outlasts an opening, and
passes from one dated file to the next. A first record has nothing to be compared with, so the look at the stack stays for it.
Python's handlers do not show there: in 3.11 and 3.14 the functions that call them are inlined or unnamed. So the layer compares Python's own
frames with the code of its handlers. That holds back only a record that is not whole.

The seal comes when the process opens another file of Sluice's, or ends with 0. Any open once sufficed, but a failing model writes a dump.

The first tester's find was `multiprocessing`, whose children end by `_exit(0)`. To let `sluice run` seal after a command that succeeded
would deliver the half record of a child that was killed, since a script may ignore that. So the preloaded library stands before `_exit`
too, where it does nothing unless the code is 0 and a record waits.

## Any process can show that the program goes on

At first only the closer could seal. So a pool's worker, which SIGTERM ends, lost its record, and a tool that the model started was refused the file.

A seal carries the writer's fixed arrays. Now the closer gives the step those at its close, and leaves their hash in the launch's folder. With that, a writer
without a lease can seal, and the ledger checks the part as always. A lock on that file keeps the closer and a stand-in from both writing the notes.
The file goes last, so a closer that is ended in the middle of its own seal leaves the rest to the stand-in.

| Whose record a stand-in may seal | Finding |
|---|---|
| Any that was closed outside an exception or handler | A model that closes its files and aborts, in a script that ignores that, would deliver half a record with exit code 0 |
| Any, unless its process exited with an error | The same for `abort()` and for crashes |
| That of a process which lives, or was ended by SIGTERM | **Chosen.** That signal comes from outside. If it is a time limit, the command fails too. [A rank of an MPI job](bugs/aborted_mpi_job_delivers_half_a_record.md) is left out, since that is how its job aborts |

Only a parent learns how a process died. So one that withholds a record, and has left SIGTERM at its default, gets a handler that writes one byte and raises the signal again.
A POSIX lock on the same file shows that it lives, also to other hosts, and forked children do not inherit it.

Readers wait while the closer lives. After its end they get `incomplete` in ten minutes, unless the command has ended or opened a matching file by then.

## MITgcm's first record

MITgcm defines, writes and syncs one variable after another, so its first record looks whole each time. A step cannot gain arrays.

| Design | Finding |
|---|---|
| Send it at a sync unless a definition has followed a write | It passes a test that defines all first, and saves nothing of the real model's |
| Put it at each sync, and rewind | Quadratic, and one tile's rewind cuts off the others |
| Keep it in the skeleton | With `--keep-files` the next leg overwrites that, and reading it takes a netCDF library |
| Keep it on disk, for the next leg's tile to send | A last leg has no next, and the archive would lack it until then |
| Keep it on disk, for `sluice run` to send after its command, or before the next | **Chosen.** The sender opens and closes the file as a program would, so all the rules for legs apply unchanged |

Each variable is appended once, and each sync costs an `fdatasync`, for the first record of each file alone. A lock tells a living
program's record from a dead one's. A tile that has fewer variables than another died in mid-record, and is dropped. If all die at the same
variable, the step has what the real files have.

The real model's baroclinic gyre, with four tiles in one process, was stopped just after its first two means, and restarted in a new cluster.
Once `sluice run` got SIGTERM, and sent the eight held records itself. Once it got SIGKILL, and the next launch did. Both times the three
archives had every time, and the first tile's values were those of an unbroken run with real files.

The same way serves a file whose unlimited dimension no variable has. To send that at its close would give readers a false step from a
program that defines its fields later. Only the end of the command tells the two apart.

## Ranks agree where the real library does

We read PnetCDF 1.12.3 and netCDF 4.9.0 for where they communicate.

| Call | The ranks |
|---|---|
| A collective put or wait | Exchange, and send what is complete |
| `end_indep_data`; `sync_numrecs` and `redef` in independent mode | Only exchange. To send would refuse a program that overwrites next, which worked |
| A put to a variable with a filter, or to a classic file in collective mode | As a collective put. A filter that an opened file already has does not count |
| Anything independent | Call nothing that may be collective |

A posted put is copied at once into its record's own buffer, and counts at its wait. A buffer for each request would have held a third
record. Posted gets are served at the wait, after the puts. A cancel is now only the dropping of an entry, so its refusal is gone.

Two ranks may write one element of a small variable between two exchanges, with a barrier between them that the layer does not see.

| Design | Finding |
|---|---|
| The higher rank stands | A wrong answer |
| Refuse different values | It also refuses ranks that each write their own clock, for which any value is right |
| Order them by the time since the last exchange | The uncertainty is that exchange's length, which is more than a barrier takes |
| Order them by the host's steady clock, and refuse only across hosts | **Chosen.** Within a collective call nothing is refused |

Counts that added up to a variable's size were taken for a whole variable. Now the hash above must be the whole's too. Otherwise the ranks
gather their runs, and judge copies only once the union is whole.

## PnetCDF's own tests

83 tests and examples of 1.12.3 ran on 3 ranks with `complete = close`: with Debian's library on Open MPI 4.1, and with 1.14.1 on MPICH
4.3.2. Four that write gigabytes were left out. 52 and 51 passed, with the real file's values wherever a step was put, `i_varn_int64` among them.
The two MPIs differed only in two programs that fail with the real 1.14.1. `vectors` differs from a real file that is mostly unwritten. The
others that we read were refused as documented: they create one name twice, change a closed file, call `vard`, or use other names.
