# ncdump, CDO and NCO read streams and archives

## The problem

A centre's tools know only netCDF, and the layer refused every field that had left. A prototype had read streams through a
stub, but that silently showed no records once an archive had freed the steps.

## What a name stands for

| Design | Finding |
|---|---|
| Every stub shows the dataset of its stream | A model that opens its history to find its last time would see only the live rows. Dated files would each show the whole stream |
| A stub keeps its skeleton and notes, and only its fields come from the dataset | **Chosen.** The format, the definitions and the number of records stay the file's own, and a freed step is an error |
| A path that does not exist opens the stream of that name | Not built. A model that probes for its file would find one that a script had moved away |
| `--read FILE=STREAM` leaves a file for the tool | Not built. Two launches in one folder would replace or remove each other's |
| `sluice:STREAM` or an archive's folder, as a word of the command | **Chosen.** CDO and NCO open the path themselves, so the word becomes a file in the launch's folder |

That file holds the saved dataset, since both tools open their input more than once, and must meet the same rows.
The real library answers for definitions, from a netCDF-4 file in memory. `sluice work --netcdf` makes such a file of one step.

A restart writes the same times with other values, so times cannot show that an archive's row is a stub's record. The notes
name the cluster and attempt of the last put instead, and an archive that has not followed those is refused. The dataset is
opened at the first field, so that a model which reads only times pays nothing, and the notes are then read again.

Only the archive's code can describe a folder of 0.5.0, and clients do not have it. Deriving the description from Zarr's files
would repeat that code, and lose the types of attributes. So the dataset asks the program `sluice`, and the folder stays as it is.

## Speed

`bench/netcdf_input.py` gives ms for a step, with four nodes on a machine of 32 cores under a load of 85 to 120, so the
figures are rough. A quiet machine was measured [later](real-models.md). The goal is 1.2 of one get of the whole step.

| Step | Own get | A call for each variable | For each level, as CDO reads |
|---|---|---|---|
| **Reading ahead only within a variable** | | | |
| 1 x 32 MiB | 12.2 | 11.0 | 17.2 |
| 8 x 4 MiB | 12.6 | 12.9 | 21.7 |
| 40 x 253 KiB | 5.6 | 21.7 | 19.5 |
| **Fetching the next row, always on a thread** | | | |
| 1 x 32 MiB | 17.6 | 17.0 | 21.3 |
| 8 x 4 MiB | 23.3 | 19.9 | 25.8 |
| 40 x 253 KiB | 7.3 | 9.4 | 10.3 |
| 1 x 256 KiB | 0.41 | 3.2 | 3.2 |
| **Chosen: on a thread only from 2 MiB** | | | |
| 1 x 32 MiB | 20.7 | 17.9 | 23.0 |
| 8 x 4 MiB | 17.9 | 21.6 | 25.6 |
| 40 x 253 KiB | 7.5 | 9.8 | 9.4 |
| 1 x 256 KiB | 0.41 | 0.43 | 0.56 |

Each call was a request, which made 40 small variables four times as dear as one get. Now whatever a program used more than
half of in one row is fetched of the next in one request. That leaves 1.3, for a copy and for the first two rows, which nothing
hides. A thread for each small row cost 3 ms on the busy machine. The first benchmark read one step again and again, and showed
0.08 ms for what was only a copy. It now goes through all steps, in a file that it has just opened.

A point's series of 1,000 live steps takes 0.21 ms a step, and a test holds the nodes to 1,000 bytes a step for two such reads.
In an archive a point still costs the compressed block that holds it.

### xarray on small steps

The journal had 2.2 to 3.7 times a get of 256 KiB, unexplained. These are medians of 400 turns, in µs, under load.

| | Before | With a short path for integers and slices |
|---|---|---|
| A get | 394 | 415 |
| `dataset.a[0].values` | 1,109 | 1,073 |
| Of that, the read | 533 | 478 |
| The same expression on a dataset that is in memory | 385 | 348 |
| The same on a local netCDF file | 807 | 820 |

xarray's own indexing, mostly of the time coordinate through pandas, costs nearly a get before any engine is called. So no
engine can come below about 1.8 here. The engine's read went from 1.35 to 1.15 of a get. `dataset.a.variable[0].values`
skips the coordinates, and takes 1.26.

## What the comparison found

Seeded programs now also read: every stub that was written, by slabs, strides, maps and lines, in other types, from the
cluster, from archives with and without a cluster, and by the stream's name. With 580 further seeds, the first difference was a
file whose variable changed its `units` between records. The dataset refuses that, so its fields give an error. The test now allows
that for programs which do such things, and seeds 225 to 400 then passed.

## What an independent tester found

Each of these has a test that failed before.

| Wrong answer | Now |
|---|---|
| With another cluster in `$SLUICE_CLUSTER`, a stub showed the fields of another run that had a stream of the same name, and lost records by that run's rewinds | Notes name their cluster and its founding, as exports do. Live steps count only in that cluster, or in one that imported them from it |
| A reader opened a stub, and its own launch rewound the stream and wrote the record again. It got the new fields with the old times | The stream's rewinds decide, besides the notes |
| After a rewind, an open file still gave values that it had read ahead, and a stub gave its small variables from the notes | It asks whether the step stands, if its last word is over 10 ms old |
| A worker gave every step the same path, so a tool that an earlier command had left running read a later step | Each has a path of its own, and the last one is removed |

After `sluice down`, a stub also failed after a minute if `$SLUICE_CLUSTER` named the cluster's folder, which stays. Now its file counts.

To ask at every call would cost a round trip for each line of `ncdump`. To ask only at each new row would let a program that
pauses in a row go on with a discarded step for as long as it likes. The cost of asking every 10 ms was not measured.

These held, with every value compared: random slabs and runs of lines from a stub, a stream and an archive; the leader's death
during a read; and releases while a stream or a stub was open. So did 72 exits or forks around a fetch, archives of 0.5.0 in
`ncdump`, `ncra` and CDO, and a worker with a time limit, a step that always failed and a rewind under its tool.
