# Carrying steps to another cluster

An allocation can end with steps unread, and its flash is then wiped. **An export is a Zarr store, written by an observer through the
public client, and an import is a producer.** Neither touches stored fragments, so the two clusters need have nothing in common.
The options that were not chosen were rejected by reasoning, and not built.

## The format

| Option | Trouble |
|---|---|
| Each node copies its fragments | The quickest, but only a cluster with the same nodes could take them, and no tool could open them |
| HDF5 or netCDF | One file a step needs MPI-IO or a lock for several writers, and a library that the command does not otherwise need |
| **Zarr, version 2** | Chosen. A chunk is a file and the metadata is JSON, so it needs no library but a [compressor](archive.md). Debian 12's zarr reads only version 2 |

Zarr cannot say where an array has holes, who has released a step, or what type an attribute has. A record beside it does, and an import
reads only that record and the chunks. So editing `.zattrs` for an archive's sake does not change what is imported.

Chunks are blocks, made by halving the longest axis. Slabs would be simpler, but one level of an ocean field meets every rank's tile, and
each meeting is a box in the importing cluster's ledger. A chunk that still has over 64 boxes moves as one index list instead.

xarray masks whatever equals Zarr's fill value. With a declared fill of 0 that would turn every calm sea into NaN, so an array without
holes gets no fill value, and a float array with holes gets NaN.

Integers have no NaN, and took three tries:

| Holes in an integer array | Outcome |
|---|---|
| Fill value 0 | It masked the real zeros |
| A value that the array lacks, found by reading it twice | A byte array may well use all 256, and its holes then read as 0. Several hosts would also have to agree on the value |
| A second array as a mask (on paper) | A reader that does not know of it is misled in silence |
| Floats with NaN (on paper) | Four times the disk for bytes, and not exact for 64 bits |
| **Stored twice as wide** | Chosen. It costs twice the disk, only for such arrays, and the second read is gone |

Nothing is wider than 64 bits, so those get a fixed, unlikely number, and every element is compared with it. An array that holds it is still saved and
imported, but is hidden from Zarr, and the export says so. Failing the step would lose it at the end of a job, for the sake of a view of it.

## Telling a gap from an end

The list of steps is written before the steps, with each one's fingerprint. An import of an interrupted export therefore knows what is
missing, and cannot take an older attempt's folder for the step. It stops at a gap, since a reader's `Next` would pass over one in silence.

Exporting twice to one folder raised the question of which steps are still due. Within one cluster the cluster knows. Across two, the
folder cannot tell whether the second had imported the first's steps, and either guess loses or repeats a step. So that is refused.

An import first took every freed step for its own. But the ledger forgets a freed step's declaration three steps later, so another step of that
number passed for a repeat. The import now leaves a receipt after each step, before it begins the next. If it is killed in between, the ledger
normally still knows the step. With neither proof it fails.

## Releases come before puts

If a step were put and then released for those who had it already, a running consumer could get it twice in between. A release of a filling
step counts for that rank alone, so the import releases first. But a release of a step that has timed out gives it up for the whole group,
which an interrupted import would run into. So imported steps have a fill timeout of about a year. Its last digits come from the
step's fingerprint, so that only a repeat of the same import has an equal declaration. Otherwise a second export's releases would land on the first's step.

## Speed

The disk sets the pace. Exporting 1 GiB from five local nodes took 1.06, 1.40 and 2.29 s, in 290 MiB of memory. `dd`, writing the same bytes
directly, syncing them and reading them back, took 1.43, 1.53 and 2.28 s. The runs alternated, on a shared machine, with a build at `-O1`.

## Several hosts

One host's link bounds an export of terabytes, and there may be only three steps, so the parts divide each step, by batches of 32 MiB.

| How parts agree | Verdict |
|---|---|
| Each claims batches through lock files (on paper) | The claims of a killed run look like those of a slow one |
| All are equal, and the last to finish publishes (on paper) | If one is lost, all the others would save its share at once |
| **Fixed shares, and part 0 collects the others' reports** | Chosen. An export often has no second try, so part 0 saves a silent part's share itself |

Two processes may then write one file. They write the same bytes, so it is enough that neither empties the draft. The other parts wait for
the step's name to appear, or `export && down --discard` on one of them would take the cluster away from the rest. `--part slurm` is not the default
under `srun`, since one rank of a model may call the command alone.

An import's parts are groups of participants, and go from step to step together, so that none passes a gap.

`trials/shared_export.sh`, at `-O1` on a shared machine: a step of 1 GiB on five nodes, a folder in memory, and each part behind its own link of 1 Gbit/s.
Medians of three, in s; every import was compared with the original.

| Parts | Export | The links' floor | Import | The floor, with 4+1 parity |
|---|---|---|---|---|
| 1 | 8.87 | 8.59 | 11.74 | 10.74 |
| 2 | 4.61 | 4.29 | 6.04 | 5.37 |
| 4 | 2.69 | 2.15 | 3.51 | 2.68 |
| 8 | 1.67 | 1.07 | 1.99 | 1.34 |

In 21 rounds with one to five parts, 55 of which were sent SIGKILL or SIGTERM at random, every step came back exactly, after a repeat or after any part had exited with 0.
It was not run on a parallel file system.
