# Views and converted files are the model's own file

## The problem

Every stored value was exact, and yet CDO misread or could not open 94 of 178 public files that had no unlimited dimension.
Ten bugs had one of three causes.

- The converter and the layer's views each had their own idea of a netCDF file, and only the converter knew most traps.
- Both began from the Zarr store's names and marks, which are chosen for xarray.
- The converter guessed from the rows so far which arrays were constant, though a file's records say so.

## What was chosen

`NetcdfLayout` in `src/dataset` makes the file for both. It begins from each array as it was declared, and goes by what
the step says of itself: `sluice_record_dim` names the unlimited dimension, and is now empty if the file had none.

| Option for a file with no unlimited dimension | Verdict |
|---|---|
| Let the layer cut it into a step for each time | Not built. Such a file is written in any order, and its time need not be first |
| Declare all that lacks the time fixed | Not built. Files that a rule joins may differ in any variable |
| Change the store's axes | Not built. Folders that have begun would differ from new ones, and xarray's programs would break |
| **Leave the rows' axis out of the netCDF file** | Chosen. It only adds or drops axes of one place, so no value is moved, and folders of 0.6.0 gain too |

## Marks

A `_FillValue` that the model never gave makes xarray turn integers into floats, and CDO heed a `valid_range`. So a
variable is shown **as written**, with its own attributes and type, while it lacks only what the model left unwritten.
It gains a mark once a tile or a leg lacks it, since netCDF's default would be data to CDO and xarray. Release 0.6.0 did
not log holes, so its folders keep the mark.

## Constants

The aim was never to infer one. Steps that are not a file's records may bring their grid each time, as all did before
there were fixed arrays. CDO 2.1.1 was given such grids with their time axis:

| With a time axis | CDO |
|---|---|
| Latitudes of two axes | Warns, and takes the first step's |
| A scalar height | Warns, and loses the level |
| Those, and a latitude's bounds | Aborts in `malloc` |
| The latitudes of cells, along one axis | Gave uninitialised memory as the grid, in a file that had never seen Sluice |

So for those steps a coordinate is still written once if no row of the archive changes it. The stamp covers that, and a
file is written again when the coordinate moves. One row alone does not freeze a position of fewer than 1,024 points.
That number is a guess between floats and a mesh. A view compares rows only where the time has an axis of its own,
since it would otherwise read every step's grid to open.

## The seeded test

`test_drawn_files.py` asks netCDF, xarray, three of CDO's operators, `ncwa` and `ncra` of the real file, the stub, the
stream, the archive and the converted file. A seed took 2 to 4 s on a crowded machine, nearly all in starting the tools.
