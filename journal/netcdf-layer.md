# The netCDF layer: a model that knows only netCDF writes to Sluice

## The problem

Ocean and climate models write through netCDF or PnetCDF, and no centre will rewrite that code. A prototype showed that a
layer underneath carries ROMS, MITgcm, E3SM-IO and CDO bit for bit. It also showed what is hard: no call says that a record
is complete, a restart overwrites, tiles have no communicator, and `NC_CLOBBER` of a used name must not discard results.

## Where to stand

| Route | Finding |
|---|---|
| A user-defined format from `.ncrc` | It serves only readers, since `nc_create` reaches such a format only through a mode bit. It is new in 4.10 |
| A user-defined format, and a preload of the calls that create and open | **Chosen.** The dispatch table has version 5 from 4.9.0 to 4.10 |
| An HDF5 connector | Not tried. It misses classic files and PnetCDF, which all three models wrote |
| A preload of PnetCDF's calls, as in the prototype | It has hundreds that move values, and each that is missed drops some |
| A driver under PnetCDF's own checks | **Chosen.** Twelve entries see every value. The table is not in the installed headers, and is the same from 1.12 to 1.14. 1.15 changes it, and is refused |

The prototype was linked to netCDF, and so needed a build for each. Ours links to neither netCDF nor MPI, and finds both in
the program. One build ran on netCDF 4.9.0 and 4.10, on PnetCDF 1.12.3 with Open MPI, and on 1.14.1 with MPICH 5. That also
reaches a netCDF which Python has loaded for one module, where `RTLD_NEXT` finds nothing. The preloaded library is plain C,
and loads the rest when first called, so that a shell or a launcher gets no C++ library that it did not ask for.

The real library answers every call about definitions, from a skeleton file in the format that the program asked for. So
modes, names and errors are its own. Record values never go there: a classic file grows by whole records, and moves them at a
`redef`. The stub begins with `CDF\001`, since CDO and xarray read those bytes themselves, and is otherwise invalid.

## When a record is complete

"All of its variables are written whole" was not enough by itself.

| Program | Habit | Rule |
|---|---|---|
| xarray | Defines and writes one variable after another, and coordinates last. After the first, every record looks complete | A file's first records wait for a later one, a sync or the close, if it has one record variable, was defined after a write, or has an unwritten fixed one |
| MITgcm | The same within its first record, with a sync after each variable | It is recognised by its attributes, and that record waits for the second |
| CDO | Never writes its `crs` | So the wait above must end at the second record |
| A model that leaves a variable out | Its records are never whole | The user says `complete = sync`. Guessing from the last record's pattern, as the prototype did, fails for a variable that comes every tenth time |

Records leave in order, since an archive refuses a lower number, and declaring an open record would make its writer late.
So a sync fails if a complete record waits behind an incomplete one.

We first sent any file without record variables as one step, at its close. That refused a program which writes its grid,
closes, and defines its fields later. Now only a file with no unlimited dimension is one step.

## Continuing, and going back

The cluster forgets a step's time when it is freed, and the next job has a new cluster. So each writer keeps notes beside
its file: a record's step, time and small values. A note is written before its put, and the cluster's rewinds and
unfinished steps correct the notes when they are read. Without notes, a stream that has steps is refused.

An overwrite is a rewind only if an earlier launch wrote the record, and the new one covers as much. Otherwise a tool that
mends one variable would replace the others with fill values, and discard every later record. A copied stub cannot be
changed, or a copy of a run's folder would rewind the original. Among tiles, the first to make a folder decides for all.

`sluice run` ends the streams, since a model may close a file after each record, and a script may run several legs.

## What several tiles have a copy of

A column of tiles all have its longitudes, but a step takes each element from one rank. At first the tiles at the grid's
edge gave them. If one of those was left out as land, part of the coordinate was missing, and nothing said so. The other
tiles' copies were dropped unseen, even if they differed.

| Design | Finding |
|---|---|
| Shared arrays, which the ledger compares | Each rank must put one whole, and they have 8 KiB in all |
| Notice the hole at the end of the launch | Readers have had the steps by then, and such a model could never run |
| The first tile to come claims a box | Rows of tiles may be cut differently, so that boxes overlap in part |
| It claims what earlier claims leave, and compares the rest | **Chosen.** A claim is a numbered folder of the launch, with the values |

A regular grid makes at most one claim for each row and column, and each tile reads them once. A variable that has records and
lacks a direction costs as much for every record, and its claims stay on disk until the launch ends. Neither was timed. The
ledger's hash of fixed arrays does not depend on who gives what, so the next leg may come out differently. MITgcm's gyre
still matched its own files in all six streams of tiles.

## What a second look found

| Trial | Result |
|---|---|
| The only subscriber takes steps with an array that the file lacks | Every record was freed unread, and the launch succeeded. Now only one that takes every step counts |
| A program ignores the refusal of a group or a string variable | The launch succeeded without those values. Now it fails |
| A process's next dated tiles leave a fixed variable unwritten | Their steps had the last file's values, which the writer keeps. Now they are refused |
| A launch's second leg has more tiles | The new tiles took the first leg's decision. Now legs are counted for each number of tiles |
| An exception in Python, in the middle of a record | The interpreter closes the file, so the record was delivered with holes. See below |
| A node and then the model are killed, around a sync; a full cluster; an export and import between legs; a rewind by hand; a new cluster with and without the notes; two folders with one archive; PnetCDF's independent mode | Right, or refused with nothing discarded |

## Six wrong answers

Python closes a file while an exception passes, and again as it shuts down, so the close completed half a record.

| Design | Finding |
|---|---|
| Hold every unfinished record until the process exits with 0 | A model that closes its file and is killed an hour later would lose a record that `nc_close` had confirmed |
| Hold it if it has less than the record before | A guess, and wrong for a variable that comes every tenth time |
| Drop it if Python is handling an exception | `sys.exit(0)` in a `with` block is one, and so is one that is caught |
| Ask Python whether it may be failing, and then let the exit code decide | **Chosen.** The record is put without a seal. The next open of a file, or exit code 0, seals it |

The process's own exit code decides, since a script may ignore it. A program in C that closes its file and then exits with 1
has completed the record by its own call.

A tester weighed that last case again, and kept it. The close is one of the ways to complete a record, it has promised that the
record is saved, and the real file has the same holes. But three other closes are part of a crash, and delivered half a record:
in a handler that `atexit` got after the first file was opened, in a signal's handler, and in a destructor while a C++ exception
passes. The layer now looks for `exit` and for a signal's frame on the stack, and asks the program's C++ library. The rule also
went too far: a file that a program opened and wrote whole because of its failure, such as a dump, was withheld. It is now
delivered, unless ranks share it.

| Wrong answer | Now |
|---|---|
| After a rewind, a leg of tiles took an earlier leg's start | A decision holds only in the attempt that it left. Naming its folder after the attempt would not do, since the deciding tile itself may rewind |
| Holes in shared text of over 1 KiB were NUL | Rank 0 gathers the written runs, and fills the rest, if such a variable is not whole |
| The edges beside an FMS tile of land were missing | The first tile to ask gives each stretch and corner, which costs it eight folders once. Waiting to learn all tiles would hang a process that writes them in turn. The two copies are not compared |
| A refusal on a rank other than 0 left exit code 0 | Every rank reports its failures |
| A kept file that had been replaced rewound the stream | The stub has a digest of its length and ends, or its inode after a crash. A time of change would refuse a file that was only touched |

## Files that ranks share

| Design | Cost |
|---|---|
| Send every write to an owner, as MPI-IO does, and treat owners as tiles | The least code, but every byte crosses the network twice. Not built |
| Each rank puts its own writes, and the ranks add up counts | **Chosen.** Two reductions at a collective call, and three more when a variable may be whole |

Ranks often all write the time, and read it back, so variables of up to 1 KiB are passed to all. Fixed variables go through the
real library, once, and each rank reads a block back. That lets a restart have another number of ranks. A rank's scattered runs
become an index list, which variables and records share by a digest of the runs.

## What ran

Each was compared with the program's own files: values bit for bit, and attributes too except for MITgcm.

| Program | Result |
|---|---|
| ROMS's benchmark at 128 x 64 x 30, on 4 ranks | 17 million values. The same after a node was killed, the model was stopped, and its restart rewound the stream. Its archive matched |
| MITgcm's gyre, 4 tiles | 5.7 million values in six streams. Its state matched through a node's death and a restart. That repeats its checkpoint's time, and so needed the `sluice rewind` that the refusal gave |
| E3SM-IO's F case, 16 ranks | 4.5 million values, though they are only rank numbers. Also in a run during which a node was killed |
| PIO 2.6.9, by a small program of ours | Both rearrangers over PnetCDF, and classic netCDF. That package lacks parallel netCDF-4 |

FMS and XIOS were not built then. [A later trial](real-models.md) ran FMS and these models again, and has figures from a quiet machine.

## Speed

`bench/netcdf_output.py` gives a model's stall for a record of 19 MB, in ms: the median and range of three rounds. The four nodes
shared a machine of 32 cores whose load was over 100, so these are rough. The files went to a local disk, and the steps over
loopback. No link of a fixed rate was tried.

| | Ocean temperatures, with land | Air temperatures |
|---|---|---|
| Sluice's own blocking put | 22 (20 to 28) | 14 (12 to 19) |
| The layer, with a sync after each record | 20 (20 to 21) | 19 (18 to 21) |
| The layer, with none | 2.7 (1.4 to 5.0) | 2.0 (1.5 to 2.2) |
| A classic file, with `fsync` | 48 (38 to 50) | 42 (40 to 47) |
| netCDF-4, deflated at level 1 | 295 (240 to 340) | 304 (286 to 338) |

c6ac4820 then ran the ocean's temperatures three times on [a quiet machine](cost-of-0.6.0.md#after-batches-and-the-changes-to-flow-control), with four nodes of 1 GiB and no flash.

| | First run | Second | Third |
|---|---|---|---|
| Sluice's own blocking put | 13.6 (13.2 to 14.8) | 15.4 (14.1 to 15.5) | 15.1 (15.0 to 21.7) |
| The layer, with a sync after each record | 18.8 (18.0 to 19.0) | 17.9 (17.5 to 18.6) | 19.3 (17.3 to 20.9) |
| The layer, with none | 2.2 (2.1 to 2.2) | 2.2 (2.1 to 2.5) | 2.5 (2.4 to 2.6) |
| A classic file, with `fsync` | 30.2 (27.6 to 32.3) | 31.1 (29.0 to 32.7) | 29.3 (28.3 to 29.5) |
| netCDF-4, deflated at level 1 | 260 (256 to 266) | 265 (261 to 268) | 268 (264 to 279) |

Without a sync the stall is one copy of the record. With one it is that copy and then the put, which should be 1.1 to 1.15 of
the put alone. We saw 0.9 and 1.4 under load, and 1.38, 1.16 and 1.28 on the quiet machine. Sending each variable as it becomes whole would hide the
copy, but a record may be overwritten until it is complete. A rank that wrote records of 32 MiB grew by 2.2 of them.

`bench/netcdf_link.sh` puts the model behind a capped link, with eight nodes beyond it. No network file system was
tried. A synced file is stood for by less than it needs: its bytes cross the link once, and nothing is written.

| Link and load | Field | Own put | The layer, synced | The bytes alone | Ratio | Goal |
|---|---|---|---|---|---|---|
| 1 Gbit/s, about 80 | Ocean, with land, 19 MB | 66 | 68 (68 to 69) | 154 | 0.44 | 0.5 |
| | Air, 5 MB | 24 | 24 (23 to 27) | 36 | 0.65 | 0.65 |
| 1 Gbit/s, over 100 | Ocean | 78 | 73 (71 to 76) | 154 | 0.48 | 0.5 |
| | Air | 27 | 34 (28 to 59) | 37 | 0.93 | 0.65 |
| 5 Gbit/s, over 100 | Ocean | 83 | 117 (81 to 123) | 50 | 2.3 | 0.5 |
| | Air | 20 | 29 (25 to 53) | 13 | 2.1 | 0.65 |

At 5 Gbit/s even the bare bytes took 1.6 times the link's time, and the own put was no faster than at 1 Gbit/s. So those rows
show a machine that was short of cores, and need a quiet one.

A second reading found that a whole first record was withheld if a signal's handler closed the file and left by `_exit`, since it might have lacked variables that were still to be defined. Nothing runs after `_exit`, so such a record is now delivered at the close.
