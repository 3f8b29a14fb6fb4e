# Real models, a CF checker, and the netCDF goals on a quiet machine

## The problem

The [layer](netcdf-layer.md) had changed much since ROMS, MITgcm and E3SM-IO last ran on it. FMS's tiles were known only from
imitations, no CF checker had seen a [converted file](convert.md), and nearly all timings came from a busy machine.

## What ran

Each program was built from its own repository, unmodified, and run twice: with real files, and under `sluice run --netcdf` with five
nodes, of which the leader was killed. A script of its own joined the real tiles. The steps were compared with the real files:
values bit for bit, types, shapes, names of axes and attributes.

| Program | The node died | Restart | Result |
|---|---|---|---|
| ROMS 4.3, benchmark at 128 x 64 x 30, 4 ranks | During the first leg | Went back over records, so the stream was rewound | 20.6 million values. Only `history` differs, which has the time of day |
| MITgcm 69t, the tutorial's gyre, 4 tiles | During the run | | Seven streams, identical. **It failed at first** |
| The same under `stream =` | Between the legs | A next leg | 8.2 million values in six streams, identical. **It was refused at first** |
| The same, compared through its archives | During the first leg | A next leg, in a new cluster | The same values |
| E3SM-IO's F case, 8 ranks, PnetCDF | As the second file began | | 4.7 million values, identical, though they are only rank numbers |
| FMS's `diag_manager`, 4 tiles with edges, under a small program of ours | During the run | | 65 records and a static file, identical. **A static field among the records is refused** |

Joined tiles lack the attributes that describe a tile. XIOS was not built, and no model that uses FMS was. An archive that is read as a
file had the same values too, with two differences in attributes: it names netCDF's default fill as `_FillValue`, since xarray knows no
default, and E3SM-IO's float32 `missing_value` becomes its variable's float64.

ROMS then ran for 40 days, on one rank at 48 x 16 x 10, through the manual's Slurm job. `cdo diffn` found no difference between the three
monthly files and its own 81 records. With `--mean month --max month`, nine fields equalled `cdo monmean` and `cdo monmax`. FMS's monthly
means equalled CDO's too.

## What they showed

**MITgcm makes a folder for each process.** The tutorial sets `mnc_use_outdir`, and each process takes the next free number, by a race.
A stream was named by its folder, so four tiles became four streams that each lacked three. The run failed, but only at its end.

| Design | Finding |
|---|---|
| Tell users to give `stream =` | It works, but needs a rule for each file, and the default is wrong |
| Drop any folder's number | An ensemble's members in `run_0001` and `run_0002` would share streams |
| Drop four last digits, for MITgcm's tiles, unless the program runs in that folder | **Chosen.** The notes go in the folder above, where all tiles find them |

**MITgcm's next leg begins with the last leg's last state.** All its values were the same, bit for bit. Its other five files do not repeat.

| Design | Finding |
|---|---|
| Refuse, and print the rewind | As it was. Every leg of a chain then needs a person |
| Rewind by that one step | It discards a step for a moment, and in a new cluster the archive needs `--replace` |
| Put it again, as a new step | Means would count it twice |
| Pass it over if its digest is the last step's | **Chosen.** Only MITgcm's records get a digest. A tile that differs refuses for itself, since the others decide for their next record |

**FMS writes static fields as it closes the file,** after the records that should have carried them. With `complete = close`, or with
those fields in a file of their own, all was identical. Otherwise the launch fails at its end, and says so. To mend that, a fixed array
would have to reach steps that are sealed or freed. It is a known issue.

**A next leg whose time units differ** was refused, with the advice to discard everything, though the archive converts such times. The layer
now compares dates, with the archive's own code, if both calendars are the same and neither time is packed. None of these four models does this.

**A close inside a write.** A second reading of the rule for signals' handlers found that rule sound, and a wrong answer beside it. A variable
counts as whole before its bytes are copied, and the layer's lock lets its own thread in again. So a handler that closed the file during the last
write of a record delivered that record with old bytes, even if the program then exited with 1. A write, sync or close that interrupts another on the
same file is now refused. Blocking signals instead would have made a model that waits for room deaf to `SIGTERM`. PnetCDF's route is unchanged,
since its close is collective.

## What a second reader found

Each of these was a wrong answer, and has a test that failed before.

| Fault | Now |
|---|---|
| Members that ran in their own folders, and wrote to `../scratch_0001` and `../scratch_0002`, shared a stream. The launch failed, but a delivered step had tiles of both | A numbered folder outside the working folder is joined inside that, which members do not share |
| That mend joined two runs from one folder that wrote to `../cold/mnc_0001` and `../warm/mnc_0001`, if the second had later times | The way to the numbered folder stays in the stream's name |
| The digest left out the time's units, so the same numbers from a later date were passed over | The times must be the same moment too |
| A job ended with its last step unarchived. The next, in a new cluster, passed over its own copy and exited with 0 | It is refused, and the printed rewind lets it put that step. A reduced or empty archive cannot tell, so there the step stays missing, like the others that the job lost |
| A float32 time in days was rounded down, so its repeat in hours counted as later, and was a second step | Times that differ by no more than their rounding are the same |
| A later leg's stub gave a field of times from the archive, in the first leg's units, under its own | Such a read fails. Times and bounds of up to 64 bytes come from the notes, and were right |

A stub cannot give the record that was passed over, which is a known issue.

These held: a repeat with `--keep-files`, after a crash between tiles, after a rewind and with a dead node; monthly means across a change of units; converted
means, sums and extremes of packed arrays with negative scales, offsets, `_Unsigned` and marks; and reading ahead of five calls of 4 MiB through an exit, a fork, a
rewind and six opens, whose memory came back.

The benchmark's new own put is the fair one: both sides now read eight fields, as a model would. The 1.31 and 1.22 set eight against one. But 1.19 is within the rounds' noise of the goal.

## The CF checker

IOOS's compliance-checker (944e9120, with standard names 96) ran from its source on conda-forge's libraries, with no network. The model
was a small one of ours that passes all its checks, in CF 1.8 and 1.11: a projection, 2-D coordinates with bounds, a sigma coordinate, cell
measures, labels, flags, packed integers and valid ranges. It refused four things in what `sluice convert` wrote.

| Fault | Now |
|---|---|
| A month's file had the `actual_range` of the whole run | Variables with records lose it. To compute it, the header would have to follow the values |
| The mean of flags had lost its flags, and kept the standard name `status_flag` | It loses that too |
| The mean of packed integers was a float64 with a `scale_factor`, which CF 1.11 forbids | It is unpacked |
| `(comment: ...)` in `cell_methods`, with no interval before it | The keyword is gone |

Eight files then passed all of their 514 to 953 checks, with no warning: a month and the whole, of steps and of means, sums and maxima, in both
versions. The checker also demands an attribute for each letter of a word in any Mercator projection, the model's own file too, so the model uses
another. It is no part of the tests, since no distribution packages it. Tests hold the four faults.

## Writing, on a quiet machine

`bench/netcdf_output.py` and `bench/netcdf_link.sh`, on 32 cores of an AMD EPYC. These are ms for a record, as the median and range of three rounds.

| | Ocean, with land, 19 MB | Air, 5 MB |
|---|---|---|
| **On loopback, with four nodes** | | |
| Own put | 19.6 (17.4 to 20.2) | 7.0 (6.4 to 7.2) |
| Own put of one field eight times, as the benchmark had it | 17.2 (14.0 to 18.2) | 6.3 (6.1 to 7.0) |
| A copy of the record | 2.4 | 0.8 |
| The layer, synced | 22.6 (19.9 to 23.3) | 7.7 (7.2 to 8.9) |
| The layer, not synced | 2.9 | 1.2 |
| A classic file on the local disk, with `fsync` | 33.3 | 9.2 |
| netCDF-4, deflated | 285 | 86 |
| **Through 1 Gbit/s, with eight nodes** | | |
| Own put; the layer, synced; the bytes alone | 59.4; 62.2; 153.7 | 20.9; 22.1; 36.1 |
| **Through 5 Gbit/s** | | |
| The same three | 32.0; 33.0; 31.4 | 9.7; 11.5; 7.5 |

| Goal | Ocean | Air | |
|---|---|---|---|
| 1.2 of the own put | 1.15, 1.05, 1.03 | 1.10, 1.06, 1.19 | Met |
| A third of deflated files | 0.08 | 0.09 | Met |
| Half of a synced file, or 0.65, at 1 Gbit/s | 0.40 | 0.61 | Met |
| The same at 5 Gbit/s | 1.05 | 1.53 | Missed |
| Two records of memory | 2.10 | 2.49 | Missed by 2 MB |

The benchmark had changed in the layer's favour: the own put used to read one field eight times, from the cache, while the layer sent eight. Against
that old row the layer takes 1.31 and 1.22. Its least is a copy and a put, since the program may reuse its memory: 22.0 and 7.8 ms, which is what it takes.

The memory beyond two records is the client's: an own put, which holds no record, grew by 0.09 and 0.43 of one.

The miss at 5 Gbit/s is the put's, and not the layer's. By the 1 Gbit/s row, the ocean's packed bytes need at most 12 ms of that link, which would be 0.38.
But the put takes 19.6 ms with no cap at all, where the goal is 15.7. Measured on the busy machine, the calling thread computes for 9.4 ms of each, which is
the codec's rate on one core, and the nodes for 15 ms together. 32 ms is the sum of 19.6 and 12, so little of the work seems to overlap the link. That was not traced.
The baseline is also kinder than any file system, since it writes nothing.

## Reading and converting, on that machine

`bench/netcdf_input.py` gives ms for a step, as the median of three runs. This was before the change below.

| Step | Own get | By variable | By level |
|---|---|---|---|
| 1 x 32 MiB | 8.7 | 8.6 (0.99) | 13.7 (1.58) |
| 8 x 4 MiB | 9.2 | 16.9 (1.84) | 14.1 (1.54) |
| 40 x 253 KiB | 4.2 | 6.6 (1.56) | 6.7 (1.60) |
| 1 x 256 KiB | 0.34 | 0.34 (1.01) | 0.37 (1.09) |

Timing each row, on the busy machine, found two causes. Eight gets in turn wait eight times, so to read ahead pays for calls of 4 MiB too, and its bound went from
1 MiB to 16. And the second row took 70 to 115 ms, to clear and touch two buffers in small pages, which is 3 ms for each of 24 steps. They are now fresh huge pages.

| 8 x 4 MiB, over the own get of the same run, under load | The second row, ms | By variable | By level |
|---|---|---|---|
| Before, four runs | 69 to 97, by level | 0.91 to 1.43 | 1.14 to 1.47 |
| With the higher bound alone, four runs | 79 to 116 | 1.12 to 1.33 | 1.05 to 1.34 |
| With fresh pages too, three runs | 19 to 30 | 0.90 to 1.20 | 0.85 to 1.06 |

Load slows the own get too, and so hides a miss. **The quiet machine has not timed this change.** For 40 small variables, later rows took 1.04 to 1.3 of a get under load, and
the first, which is 40 gets, 22 to 31 ms. That is only part of the quiet machine's 1.6, and the rest is unexplained.

In two runs of `bench/dataset_rate.py`, xarray took 1.18 of a get of 32 MiB, and 1.8 and 2.3 of one of 256 KiB. Of that 1.17 ms, xarray's own indexing was 0.41, before any engine
is called, against 0.52 for the get. The engine's read was 0.45. A point's series of 1,000 steps took 0.17 ms a step, through either.

| `bench/convert_rate.py`, level 1 | `nccopy`, s | `sluice convert`, s | Gain | Memory, MiB |
|---|---|---|---|---|
| 2 steps of 2 x 16 MiB | 0.72 | 0.16 | 4.5 | 142 |
| 20 of those | 6.64 | 0.92 | 7.2 | 160 |
| 2 steps of 100 x 54 KiB | 0.25 | 0.10 | 2.5 | 38 |
| 20 of those | 1.41 | 0.40 | 3.5 | 39 |

Forty large steps took 161 MiB in an [earlier run](convert.md#speed), as twenty do here.
