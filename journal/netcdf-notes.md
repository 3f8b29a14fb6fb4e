# The netCDF layer's notes, legs and stubs

## The problem

Testers of 0.6.0 showed some thirty bugs with one root: the layer guessed what had been saved. A note counted as saved if another
followed it. A cluster that did not know a step was taken to deny it, though every next job has a new cluster. All notes were stamped
anew with the last leg's cluster, so nothing could tell which leg a row was from. A stub was the same at every age. Nothing was synced.

## The notes

They are one file for each stream and tile, which is only appended to (`layer/notes.h`). It has four kinds of entry:

| Entry | When | What it says |
|---|---|---|
| Leg | Before a launch's first put, or after a rewind. It is synced at once | The cluster, the epoch, the archive, and up to which step the earlier notes stood |
| Note | Before a put | The record's file, time and digests |
| Saved | When the put has answered | The step's fingerprint |
| Names | When the variables' names change | Those names |

The copy in memory only mirrors the file. Which notes hold is worked out at each open, by a pure function (`layer/standing.h`). 0.6.0
dropped notes from its copy instead, which cannot be undone when another process's answer arrives later.

**A torn end is passed over, not cut off.** Cutting needs a lock, or a reader may cut what a writer is writing. Frames have checksums, so
the reader looks for the next whole one.

**The fingerprint comes with the put's grant.** Two other ways were weighed. Asking for it after the put races with a reader that frees
the step. Declaring the step first would put the fingerprint into the note itself, but costs two round trips for each record, while the
model waits. So a killed writer's last note has none. It is then known by the archive's cluster and attempt, as are all notes of 0.6.0,
and the next leg writes down the fingerprints that it can prove.

**Writers of closed files.** Detaching at each close would send the fixed arrays again for every record of a model that closes after
each. So a writer stays until another stream's file opens, and up to eight stay for streams that the program has come back to.

### What the syncs cost

1,024 tiles in 32 processes, each record 1 KiB and synced, on ext4 on a virtual disk. The machine had a load of about 50 on 32 cores, so
these are ranges of four runs, and two for the dated files. "Without" is the same build with `fsync` and `fdatasync` replaced by empty
functions.

| | Without | With |
|---|---|---|
| One `nc_sync` | 1.9 to 2.9 ms | 4.2 to 7.2 ms |
| A record of all tiles | 0.06 to 0.09 s | 0.13 to 0.23 s |
| The first record | 1.1 to 1.9 s | 1.5 to 3.4 s |
| 500 dated files of one process | 3.4 s | 5.0 to 7.8 s |

A minute earlier, 0.6.0 took 7.7 to 11.5 ms for a sync, and this build 2.5 to 4.8 ms. The cause of that gain was not looked for. No
parallel file system was measured.

**What still grows.** A process reads a stream's notes whole, once, and keeps them: 250 bytes on disk and up to 1 KB in memory for each
record. After 20,000 dated files the writer had 40 MB, and opening one stub took 0.12 s. Later opens read only the new end. An index
beside the notes would end that, and was not built.

## Where a leg starts

Only three can say that a step was saved: its put, the cluster that took or imported it, and an archive. Only that cluster can say that
it was not. If nobody can say, the record does not count for a file that is opened again, since writing it twice loses nothing. A new
file with later times leaves its number unused, since a reader may have had it.

**The gap check** (`layer/archive_check.h`) compares the notes with the archive's log of steps, and not with its rows, which lack the
steps of an unfinished mean. Three things needed more than the plain rule:

- An archive that never got a step looks like one that its user has moved to tape, and the second works today. So a leg leaves an empty
  file in the store before its first put, which goes wherever the store goes. The first version ignored a failure to write it. The
  seeded comparison found the gap that this left, in 3 of 36 seeds, and the leg's entry now tells of it.
- A gap that the user has accepted must not stop later legs. So each leg notes from which step its archive is still owed.
- The model ends at its first refusal, and its other streams may lack earlier records. The message therefore goes back to the earliest
  time that any of them lacks (`layer/advice.h`). A stream that is written more often may still need a second rewind. Advising that
  beforehand would discard records that nobody computes again.

The check of what an archive would refuse covers `--replace`, another stream's folder, a reduced archive for an unreduced one, an
array's form, and fixed values that the deciding rank has whole. Other refusals still show only when the archive runs.

## Stubs

A stub names a leg and a step. Its own notes are those up to that place that still stand, and a row or a step is read only if it has the
note's fingerprint. A count of entries was the first idea. But a copied folder's notes go on with the same counts, so each leg has a
random mark.

The stub is stamped before each note, and synced before the notes. It is changed through its descriptor, so that it may be renamed. A
change in place can tear, so it holds up to three versions, and a new one overwrites neither the last nor the last that was synced.

**An old stub that is put back** could have been refused until `sluice rewind`. It rewinds instead, as an overwrite does: a job that
does this means it, and with real files the later records would be gone too. If its own records have been replaced since, it keeps its
length, and only a write from before those is taken.

Copies share the skeleton. A copy for each opening was rejected, since the fixed variables may be large. So an old copy gives an error
once the definitions or the fixed values have changed.

## Tiles

Any tile may decide where a leg starts, and publishes only a success, by renaming a folder that has the word in it. A link would do as
well, but not every file system has links. Each tile then sees to the rewind. All use one token, so the ledger takes them for one, and
`looked_at` refuses a late one. A design with no published decision was dropped on paper: a tile with changed fixed values would rewind
under one that has just opened its writer.

A lock lets one tile do the reading, since 1,024 tiles would otherwise read 1,024 files each. Nothing depends on it.

**Fixed values that change in one tile.** Once another tile has put a step, a new attempt would discard that part, and its process may
have gone.

| Option | Why not, or why |
|---|---|
| Wait for all tiles | One process may write them in turn |
| A rewind that keeps unfinished steps and their writers | It would mend every case, but changes what an epoch means in the ledger and in every client |
| A new attempt for every leg | Readers that follow the stream would be told of a rewind each time, and workers would stop |
| A new attempt unless a reader may be half way | Chosen. It is made only for a launch's first leg, and only if a tile has fixed fields of its own |

With such a reader, the launch fails if the changed tile is not the first. The next succeeds, since it rewinds the unfinished steps.

## Kept files

A digest of the whole file at each close would cost the square of its length, for a model that closes after each record. Its time of
change costs nothing, but alone it refuses a file that was only touched. So the time is noted at the close, and the digest as the
program ends, for the last 1 GiB of files. A touched file with no digest is refused, with the `touch` command that says it is unchanged.

A file that was open at a crash is known only by its inode. Comparing its records with digests in the notes was weighed. But a crash may
leave them half written, which would look like an edit.
