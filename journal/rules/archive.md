# The archive in detail

These cases go beyond [the archive's reference](../../docs/archive-reference.md).

If it comes too late for some steps, or someone has retired its group or released steps for it, the archive prints a
line that begins with `Missed`. It saves all other steps, and exits with 1 when the stream ends. So does every later
run in that folder, until a rewind brings those steps again or you give `--accept-missed-before`. With `--take-over`,
or after another archive, a new folder need not have the steps that the group has had before.

Steps that merely precede that multiple do not hold the model up, if the folder has room for them. When the cluster is
short of room, the archive saves them in `.sluice/before-N-ID/STREAM/STEP`, as Zarr stores, and releases them. Of a step
that has every name in `--arrays`, it saves only those arrays and their coordinates. If the disk is full, it says so and holds the step.
It deletes that folder once a multiple of `N` has come. A step whose number comes again moves to `.rewound` in there.
If no multiple comes, the folder stays until you delete it. `--trust-filters` spares that time and disk space.

## One group, one folder

The cluster remembers which folder a group's steps go to, even while the archive is down. An archive that has the same
group and another folder exits with 1. So does one whose `--group` has a subscription that looks like another program's,
such as one with several ranks. Give another `--group`, or give `--take-over` if the old folder or program needs no more
steps.

You may move or rename a folder while its archive is down. A copy counts as another folder, if its host can still see
the original. The group is also free for another folder in a new cluster, after a step that did not fit, after `sluice unsubscribe`, and after a rewind that discards every step.

A folder has one writer. A second process waits for the first to end, and exits with 75 after `--wait`. If the first was
killed on another host, the second starts after 20 s.

That holds even if the folder's file system has no locks, or they stay within each host, as with Lustre's `localflock` or
NFS's `nolock`. There, a second archive of another stream or cluster may take over instead, and the first exits with 75.

## What is stored

| In the stream | In the store |
|---|---|
| The time | If the first step has a scalar with units such as `hours since 2000-01-01`, the first axis is named after it. The step's attribute `sluice_record_dim` may name it instead. Otherwise, and in folders that 0.5.0 began, it is `step` |
| The steps' numbers | They are the coordinate `step`. To select by them, use `swap_dims(time="step")` |
| An array | It is a variable, with its axes, units and attributes. Holes hold the fill value, [as in an export](../../docs/formats.md#an-export), and so do steps that lack the array |
| An array that is named after its only axis, such as `lat` | It is that axis's coordinate, stored once, if it has at least two elements and at most 32 MiB |
| A [fixed array](../../docs/attributes.md#fixed-arrays) | It is stored once, and never averaged. If a rewind changes it, the values from step N on are in `NAME_from_N`. A coordinate, or an array of several axes, then does not fit |
| Text | It is bytes. A period has that of its first step |
| An integer or `bool` array with no `_FillValue`, `missing_value` or fill value other than zero | xarray keeps its type until some of it is missing |
| Attributes that change | The store shows the first step's. The others are in `.sluice/log/steps.jsonl` |
| A name that is taken, such as `step`, or an axis name that has two lengths | The name gains an underscore |

The store is in Zarr's format 2, with consolidated metadata, and is compressed without loss by Blosc with Zstandard. A
chunk holds 16 to 32 MiB of values, from at least four steps. An array under 16 KiB has one file for every 1,000 steps.
For a smaller store, let the model declare [`keep_bits`](../../docs/precision.md).

### Times and places

The archive follows the [CF conventions](https://cfconventions.org). An array's **coordinates** are the step's time, the
arrays that are named after its axes, and those that it names in `coordinates`, `bounds`, `climatology`, `grid_mapping`,
`cell_measures`, `formula_terms` or `geometry`, with theirs in turn. A **time** has units such as `hours since
2000-01-01`, `axis = "T"`, a `climatology`, the `standard_name` `time` or `forecast_period`, or the name `time`.

If only an earlier step has some coordinates, and the archive does not take that step, it saves it whole in
`.sluice/coordinates/STREAM/STEP`, as a Zarr store. With `--trust-filters`, name them in `--arrays` instead.

Once a step lacks an integer array, or has holes in it, the archive gives it a fill value that none of its rows holds.
xarray then reads it as floats, with NaN for what is missing. Finding that number takes one pass over the array's rows.

A float64 cannot hold every integer beyond 2<sup>53</sup>, so xarray cannot show both such values and missing ones. The
archive exits with 1 when an array first has both, and keeps the step. With `--exact-integers` it goes on, and the array
stays one of integers. Its missing elements then hold the number in its attribute `sluice_missing_value`, which you must
mask yourself.

If the model itself declares a mark for such an array, the archive needs no option. It moves the marks to
`sluice_missing_value` when the first such value comes, and says so. Only a time keeps its marks.

- Periods go by step numbers, from the stream's first step or from `--period-start STEP`. So a missing step shortens one
  period, and shifts none. If a model numbers its steps 0, 10, 20 and so on, add `--every 10`, which makes a period ten
  times as long.
- A row appears when its period is over, or when the stream ends. If the stream goes on later, a short last row is
  completed.
- Sums are kept in float64. The mean of float32 or of a 16-bit float is float32, and that of integers or `bool` is
  float64.
- [Coordinates](#times-and-places) get a mean even without `--mean`, so the hours 0 to 23 give a row at 11:30. A time's
  `bounds` span the row's steps. Other bounds, such as those of moving layers, are averaged.
- An element is missing in the result if it is missing in any step, whether as a hole, as NaN, or as the array's fill
  value, `_FillValue` or `missing_value`, or by lying outside that step's `valid_range`, `valid_min` or `valid_max`.
  Any other number is data, including netCDF's default fill value.
- As in CF, an `int8` or `int16` array is unsigned if its valid range needs that, as 0 to 250 does for bytes. The store
  gives it `_Unsigned`.
- A scaled integer array's valid range is in stored numbers if it has the array's type. In other scaled arrays, a value
  counts if either its stored or its decoded number lies in the range.

## When the model restarts

The archive waits while the model is down. After a [rewind](../../docs/restarting.md), it removes exactly the discarded steps from
the store, even if it had released them or was not running at the time. It leaves out an earlier step that the old model
did not finish. A step that is aborted after it was archived is listed in the store's attribute `sluice_aborted_steps`.
In a store of steps it keeps its row, until you rewind the stream to it.

A period is **masked** if one of its steps is aborted after it was archived, or if a rewind finds no restart point for
it. Its row keeps its time, all its other values are missing, and its `step_count` is 0. A rewind to the period's start
mends it.

The rows that it removes or masks are **set aside** in `.sluice/rewound/FIRST-LAST-ID`, which is a Zarr store like the main one.
Copying them there takes time and disk space. They stay until you delete that folder or run `sluice prune`.

Two kinds of rewind remove nothing. One is that of [`import --restore`](../../docs/export.md). The other is that which an
[ADIOS2](../../docs/adios2.md) model makes when it opens a used stream without `FirstStep`, or `NewAttemptIfRead` in C++. If a model
then puts a step that is not past the folder's last, the archive needs `--replace`, as [in the next job](#in-the-next-job).
A `sluice rewind` that you run by hand before a restore is an ordinary one, and sets aside the rows past the backup too.

To go on from the middle of a period, the archive needs the sums as they were at that step. So it keeps earlier sums on
disk, as **restart points**. Each takes up to 8 bytes an element for means, and the array's own size for minima and for
maxima. By default there is one for every step of the last two periods, or of the last 48 steps if that is more.
`--restart-points N` changes the number.

For large steps, you can save most of that disk and time by announcing the model's checkpoints. Give the last step
before a checkpoint the [attribute](../../docs/attributes.md) `sluice_checkpoint` with the value 1. Give the value 0 to the other
steps, or at least to the first. The archive then keeps only the last 8 checkpoints that are inside a period, and the
model rewinds to the step after one of those. An archive cannot see the attribute of a step that it does not take, so it
keeps a restart point before each such step, and as many of those as if nothing were announced.

A rewind to the start of a period is always exact. A rewind to another step that has no restart point masks that
period. When the run is over,
`sluice prune --from FOLDER` deletes the restart points and the rows that were set aside. It also shows the short last
row of a model that never closed its stream.

## In the next job

A run may go on in a new cluster, into the same folder. The archive cannot tell whether that is really the same run, so
it removes steps from an earlier cluster only if you give `--replace`. Without that option it stops with exit code 1,
and changes nothing.

- **If you [import](../../docs/export.md#import) the stream,** from an export that was made after the archive had stopped, the
  archive goes on where it was. It needs `--replace` only when a rewind reaches steps that were archived before the
  import. An imported step replaces an archived one only if a model put it in a later attempt of the stream that the
  archive last followed, there or after further imports. Otherwise the archive exits with 1 if they differ. But if a job
  imports the same export again, as after a requeue, the archive names and leaves out the steps that the earlier job
  has replaced. It saves them whole in `.sluice/left-out/STREAM/STEP`, as Zarr stores, until you run `sluice prune`.
- **If you do not,** the new stream knows nothing of the folder's steps, and no rewind removes them. Give `--replace` if
  the model goes on from a checkpoint before the folder's last step. The archive then sets aside all steps from the
  new model's first on, as soon as it has a new step that fits the store.

If you give up a move and go on in the old cluster, `--replace` sets aside only the rows from where the two differ, or
from the first that was archived in the new one. A rewind there removes that stream's own rows, and needs `--replace`
only if another cluster's rows follow them.

The second case also applies to a stream that has the name of a forgotten one, and
to a stream whose record may have been lost in a [salvage](../../docs/recovery.md#salvage).

## On several hosts

Run the same command N times, with `--part 0/N`, `--part 1/N` and so on, or under `srun` with `--part slurm`. All parts
must see the same folder. Part 0 releases a step once every part has saved its share. If the model declares the group,
it should give it one rank, or at most one for each part.

If one part is killed, the others wait. Start it again, or stop them all and start any number.

## Steps that do not fit

- Its number is lower than the last step's, and there was no rewind.
- An array has changed its shape, type, axes, units, fill value, `keep_bits` or scaling.
- A coordinate, or a fixed array of several axes, has changed its values.
- An array is nearly all holes, in a shape of terabytes.
- Release 0.4.0 began the folder, and an array has the fill value -0.0, or had `_Unsigned = "false"` and holes.
- Release 0.4.0 began the folder, and it has minima or maxima of an array with a negative `scale_factor`, or any
  statistic of an ADIOS2 variable with a `_FillValue`. Those rows are wrong, and must not be mixed with right ones.
- An earlier release began the folder, and took an array for signed that only its `valid_max` makes unsigned.
- An integer array holds the number that was chosen to mark it as missing, or leaves no number
  free. That is likely only for bytes. To prevent it, declare a fill value other than zero.

## Datasets

- Its rows are fixed when it opens. To read one whose step has since been freed or rewound is an error, unless a joined
  archive has that very step by then.
- An archive is joined only if it has every step and array, unreduced. Until it has followed a rewind, you get `not_yet`.
  You get `conflict` if it has widened integers to [mark holes](../../docs/archive-reference.md#missing-values), or if a live step holds its mark.
- Where an array changes its form, or a grid its values, you get `conflict`. Open the steps on each side by themselves.
- Missing floats are NaN. Live integers need a fill value other than zero to be shown as missing. Without one, their holes
  are as in a get, and a step that lacks them gives `hole`.
- An ensemble's members must have the same steps, times and axes. Fixed arrays in which they agree have no `member` axis.
- For Dask, call `.chunk()`, since xarray takes `chunks=` only for a path. Other processes, even on other hosts, then read
  the same rows.
- An archive needs `libblosc.so.1`, and must have been written to by release 0.6.0 or later.

## Exports, imports and restores

Both commands take stream names, if you want to move only those. You may interrupt either, and run it again to finish.
Each uses 8 threads unless you give `--threads`. A thread takes 32 to 160 MiB, in addition to any
[index lists](../../docs/index-lists.md#what-lists-cost) of the step. [Export and import in detail](export.md) covers
repeats and rare cases.

An export changes nothing in the cluster. That still holds the steps, so `sluice down` needs `--discard`.
The streams' [quotas](../../docs/admission.md#quotas) are saved too. An import sets them last, unless the new cluster has its own.
If that cluster needs more parity, it raises them to hold as much data as before.

A second export to one folder waits for the first. If the file system's locks do not span hosts, one on another host
takes over instead, and the first exits with 75.

The import checks every file before it puts it. It stops a stream at a **gap**, which is a step that is damaged, that
the export did not finish, or whose number the cluster has already used. It then exits with 6, or with 3 if it left out
only unfinished steps. With `--skip-gaps`, it goes on with the later steps, and exits with the same code.
Each time the stream then goes on, or is closed, without a step that was complete, each consumer gets `data_lost`.
That includes the steps behind a gap at which the import stopped. One error may stand for several gaps. If one of those
is filled after all, consumers are told again when the stream goes past the next.

If the stream had lost steps in the old cluster, the import puts all that was saved and exits with 6. The stream tells
its consumers of the loss, and still needs a rewind if it has had none. A salvage loses the releases of its steps too.
So consumers are told even of the lost steps that an earlier export had saved, and may get those again.

Readers of a partly imported step wait for the rest. They get `incomplete` 20 s after the import has stopped, and
running it again can still finish the step.

## Restoring steps

An export is also a backup. If the cluster has lost steps that you had saved, stop the model and run
`sluice import --from saved --restore`. This rewinds the stream to the first saved step that the cluster cannot give,
and puts the steps from there on. Consumers are told of the rewind, and get those steps again. Aborted steps stay
aborted, and retired consumers stay retired. A closed stream is closed again if the folder has all of its lost steps.
A released step that had stayed for [observers](../../docs/observers.md) comes back for them alone, with no rewind.

A restore refuses a stream whose model is running. A writer that has been silent for about 2 s counts as stopped, and if
it was only paused, its next call fails with `rewound`. Consumers may keep running.

The import rewinds only if the folder has a sound copy of every live or released step that the rewind would discard.
Otherwise it names the step that is missing or damaged, and you should export that first. If that step has been freed or lost, add
`--skip-gaps`. The import then restores the other steps and exits with 6, and consumers get `data_lost` unless the model
restarts at that step or before it. An import with `--part` does not rewind, so begin without that, and interrupt it
once it has printed "Rewound".

Do not rewind by hand to prepare a restore. That ends retirements, makes an archive set rows aside, and tells nobody of
the steps that the folder lacks. A step that was aborted before such a rewind is a gap, unless you give `--of-attempt`.

After a [salvage](../../docs/recovery.md#salvage), a restore puts what it safely can, and exits with 6 in two cases:

- **The model had put later steps than the folder has.** Restart it from the step that the message names, or from an
  earlier checkpoint. If it goes on with any later number, or if you close the stream, consumers get `data_lost`.
- **The stream had been rewound since those steps were saved,** so a writer may have replaced them. They are left out,
  unless you give `--of-attempt` as the message says.

No rewind deletes a saved step, since an export cannot tell whether you meant to discard the step or to restore it. The
next export sets such steps aside, and an ordinary import then leaves them out. So a folder grows with each rewind,
until you choose one of these:

| To | Run |
|---|---|
| Put the rewound steps back, if no writer has gone on since the rewind | `sluice import --from saved --restore` |
| Put back those of one attempt, after you have rewound the steps that replaced them | `sluice import STREAM --from saved --restore --of-attempt N` |
| Delete them, which needs no cluster | `sluice prune --from saved` |

The folder learns of a rewind only from the next export. Until then, a prune deletes none of the rewound steps, and an
import into a new cluster puts them. A cluster that has had those steps knows of its own rewind, and puts them back only
with `--restore`.

## On several hosts

Run the same command N times at once, with `--part 0/N`, `--part 1/N` and so on. Under `srun`, give `--part slurm`, as
[this job](../../docs/slurm.md#saving-steps-at-the-time-limit) does. All parts must see the same folder. A part exits with 0 only
once every step is done, and a repeat may have any number of parts.

If a part is lost, the others wait until none has made progress for `--wait`. Part 0 of an export then saves the missing
share itself. An import exits with 75, and so does an export that has lost part 0 and has anything new to record.

Holes hold Zarr's fill value, which xarray masks. So that it masks no real data, an integer array with holes is stored
twice as wide, unless it has a `_FillValue`, a `missing_value` or a fill value other than zero. A `bool` array with
holes is stored as `uint16`, where true is whichever byte was put, such as 1 or 255. `bfloat16` is always stored as `float32`.
So is `float16` that has a `scale_factor` or an `add_offset` and no mark but NaN, since xarray would scale it in `float16`.

Two kinds of array are described in another way, because xarray would misread them. An import is not affected.

| Array | What xarray shows |
|---|---|
| Integers beyond 2<sup>53</sup>, with holes or marks | The exact integers. Missing elements hold a number from the attribute `sluice_missing_value`, which you must mask yourself |
| Times of which some are missing, in a calendar such as `360_day` or outside the years 1679 to 2260 | Numbers, with NaN for what is missing. Their units say `after` in place of `since` |

Zarr's tools do not see such integers if they have thousands of chunks, and nearly all of those are empty. The export then
names the array, and an import brings it back.
[Formats](../../docs/formats.md#an-export) has the layout.
