# import_drops_doubt

**Fixed.** **Found by** a model, testing [going on without lost voters](../gone-for-good.md).

**How it showed.** Steps in doubt were exported, and imported into a new cluster. An observer or an open by number got them without a word.

**Cause.** The doubt was one index of the old ledger: steps declared before it. Only the stream's loss travelled, and only `Next` reads that.

**Fix.** The export's index marks each step. The import notes when it brought that mark, and it counts until a later `sluice forget`. So it survives
a second export, and a repeated import does not undo a `forget`.

| Option | Verdict |
|---|---|
| Call every imported step in doubt that the record's loss covers | No new field, but an ordinary salvage leaves the same loss over steps that the disks vouched for. And a stream with a history here takes no record |
| Move the new ledger's index up to the import | It would put the cluster's own steps in doubt |
| Refuse to export until `sluice forget` | An export is the first thing to do after such a loss, and `forget` would end the warning |

**The rest of its kind.** A gateway took any `Next` for told, since the stream's loss tells it first. A stream that had a history before the import has no such loss,
so there even `Next` was silent. The gateway now asks whether the loss does tell of that step, and otherwise the handle fails once, as an observer's does.
That uses up none of a worker's deliveries. A script has a new handle for each call, so in such a stream it needs `sluice forget`.

| Reader, in the old cluster and after an import | What it gets |
|---|---|
| ADIOS2, on three ranks | One exception on each rank, and then every step |
| netCDF, and xarray's engine | `data_lost` at each open, until `sluice forget`. They have no handle with which to call again |
| `sluice work` | Exit code 6, until `sluice confirm`. It used to need `forget` although its message named `confirm`, since each new worker was told anew. Its command's `sluice get --observe` of that step is then not told again. With `--netcdf` it still needs `forget` |

**A reader that waited for the import** was woken by the stream's record, before any step had come. It heard of the loss, with no word of doubt, and that counted as told.
While the steps are still to come, the message now says that they may be in doubt. The record cannot say more, since an ordinary salvage leaves the same loss.

**Tried besides, with no fault found:** a repeated import, one in three parts, `--restore` after a rewind, after `forget` and after a loss of power, and into the cluster that had lost its voters.
Also a reboot, a restart of all nodes, an archive that goes on after `confirm`, and an export of 0.5.0. An export from before the loss has no doubt, and the cluster refuses to add to its folder.

Zarr's own tools read an export's folder with no word of any doubt. Only the index has it.

**Workers' limits** were lost in the same way: an export had only the count of deliveries, so a step that had passed its time limit was handed out again. It now has the last worker's limits too.

**Tests.** `test_steps_in_doubt.py` and `test_import_forgets_workers_limits`.
