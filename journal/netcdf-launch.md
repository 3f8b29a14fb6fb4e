# What a launch must prove

## The problem

`sluice run --netcdf` promises that exit code 0 means that nothing is missing. Release 0.6.0 took silence for that. Its
processes wrote remarks to the launch's folder, and a launch with no bad remark had succeeded. Models found four ways to
silence: a later remark replaced a failure, a full disk took none, a real file made none, and a restart without a record
announced no stream. Six more bugs came from the way that it ran archives: one for each stream, started once, and
awaited for ever.

## Success

| Option | Why not, or why |
|---|---|
| Give each failure a topic of its own | Mends one bug. A full disk still hides all |
| Send failures to the launch through the cluster, or a socket | The cluster may be the failure. A socket needs an address that all hosts reach, and a key |
| Reserve room in the folder | Copy-on-write file systems and quotas do not honour that |
| **A failure deletes a file, and each opening leaves one** | Chosen. Deleting needs no room, and a process that is killed leaves its mark |

The launch has succeeded if its folder `marks` has exactly the file `sound`. One listing tells, and NFS lists a folder
afresh, whereas it may remember a single name. Remarks only explain. A mark is of one opening, and not of the file, or a
second opening's close would excuse the first.

Three things were harder than the rule says.

- **Not every failed opening is a failure.** PIO opens a file with PnetCDF, and tries netCDF if that says that the format
  is wrong. A real file gives the same answer, so those few statuses remove the mark.
- **Not every real file that is opened for writing is written.** Models open their initial file so. Failing the launch
  would have refused programs that work. So the layer notes the file's inode, size and time, and the launch compares
  them at its end. Following links in the search for escapes was rejected: `input -> ../other_run` would blame this
  launch for another's files.
- **Announcing at the opening was a new bug.** A script that only looked at a running model's file, in the mode `r+`,
  ended its stream. The cluster cannot tell: a model may hold no writer between records, and a killed one's writer counts
  as live until the fill timeout. So an announcement says whether records are put, and a launch holds a lock on its file
  `running`. One that has put nothing ends a stream only if no launch that holds its lock has put to it.

A program that crashes and is tried again within one launch leaves its mark, so that launch fails although all may be
saved. Nothing proves that the second wrote all that the first had.

## Archives

100 dated files kept 100 archives running, with 1,000 threads and 1.1 GiB.

| Option | Why not, or why |
|---|---|
| End a stream when its file is closed | The file may be opened again, and readers would have seen the end |
| One process for all streams | A rewrite of the archive, and one stream's failure would stop all |
| Stop an archive when its file is closed | Models that open a file for each record would start a process for each. Many open files would still be unbounded |
| **At most twelve, by turns** | Chosen |

With up to twelve streams each archive starts at its first complete step, and stays, and the launch asks the cluster
nothing more. Beyond that it reads the status, for at most a fifth of the time, and the archive that has been idle
longest makes way. A busy one need not: when the cluster is full the model waits, and then it catches up. One that
releases nothing for 10 s makes way too, since it may hold steps on purpose. Its turn doubles each time, since its step
may only be large.

While the command runs, an archive is started again after any exit, since even a full disk may get room. The pause
doubles from a quarter of a second to a minute. So it needs no patience beyond its own, and `--wait` is not passed on.
After the command, only a signal's or a silence's exit is tried again. An exit with 0 is proof if the archive began after
the stream's end, or if no step is left for it: the end that it saw may have been an earlier leg's.

The launch gives up after `--wait` without a release. If the streams have ended it allows a minute at least, since an
archive then holds nothing on purpose. After a signal that ended the model it still waits for its archives, as a time
limit needs, but for only 10 s of a silent cluster.

## The comparison with real files

`tests/bugs/netcdf/test_drawn_legs.py` draws runs of five legs, by one process, by tiles or by ranks. It draws dated and
kept files, holes, short records, kills, exceptions, power cuts, full disks, stalled archives, new clusters, copied stubs
and legs that must be refused. The same calls make real files, and every step, row and stub is compared with those. With
this page's changes, but before the notes were redesigned, 15 of its first 36 seeds failed.

## PnetCDF's own tests

46 of the C tests of PnetCDF 1.12.3 ran on two ranks, with every file diverted: under Open MPI with that release, and
under MPICH 4.3 with 1.14.1. 25 passed with exit code 0, and one more only says that it is skipped. MPICH gave the same,
but for one that fails without Sluice too. 17 were refused with a reason, mostly since they create one file again and again,
write to a record that has left, or use `vard`. Two write no matching file. One hung, which was
[a bug](bugs/ranks_with_other_modes_hang.md).

## What a long launch costs

With three nodes of 64 MiB on a busy machine, 600 dated files of one record took 8.5 s, and ending their archives 7 s
more. An archived stream stays in the ledger with its name and its claim, so such nodes remember only about 1,200 of
them. The launch then fails, and says so. The rule `stream =` has no such limit.
