# Export and import in detail

Read this if you work on [export and import](../../docs/export.md), or if one of them refuses a folder or leaves out a step for
a reason that the manual does not give.

## A stream's record

An export saves each stream's record. That has its attempts, the step numbers that it has used and how those steps
ended, its groups and how far each has read, and its subscriptions and retirements. It also says whether the stream is
closed, which lost steps nothing has replaced, and which consumers have yet to be told of a rewind or a loss.

A [dormant stream](../../docs/limits.md#what-a-stream-remembers) is saved under the hash of its name, which is all that the
cluster has. An import brings those last, and they stay dormant.

After a loss, an export exits with 6 until the stream is rewound to the lost step, or all of its consumers have been
told.

## Exporting again

A step that has been freed since keeps its files. Only a restore imports it, if its own rewind has made it due again. A saved step that the cluster has lost is
checked, and stays. A folder that has a new step's name, and is no saved step, moves to `.displaced/STREAM/`.

In these cases an export saves the other streams, exits with 1, and asks for another folder:

- The folder has a stream of that name from another cluster. A cluster that was founded anew from the same
  `cluster.json` counts as another.
- The folder's own `.sluice.json` is missing, and the folder has a step of the stream that the cluster lacks.
- The stream has the name of a forgotten one, of which the folder has steps.
- The cluster has been restored to a state from before its last export to the folder.
- The cluster has lost a saved step, and has another of that number, with no rewind to it.

Nothing at all is saved if `.sluice.json` is damaged, or if it is missing and the unknown step belongs to a stream that
is not being exported.

## The order of an import

Streams begin in the order of their names. Those with no steps come last, or as soon as the others wait for room. Up to
64 go side by side, as long as the cluster has room for the largest step of each, and consumers may read those in any
order. If all but one step of each stream fit outside the reserve for a lost host, the rest may use that reserve, as in
the first cluster.

With `--skip-gaps`, an import aborts a step that it began and cannot finish, but never one that is complete.
Every part then exits with 6, and so does a repeat. Its consumers get `data_lost`, as for a step that the folder lacks.
If a later import brings a step that was lacking, those that have not been told yet get no error.

## Importing into a cluster that has a past

A stream that the cluster has already used keeps its own record, and learns only how far each group had read. Unless it
has `--skip-gaps`, or the export is this cluster's own, the import refuses the stream and changes nothing in these cases:

- The export's consumers have yet to be told of a rewind, a loss or a give-up.
- The stream was rewound here to a step that one of the export's groups had read, and that group would not be told.
- The stream is open and has a live writer, and the export is in a later attempt and has freed steps.
- A step has been freed here that one of the export's subscribers is due.
- An earlier import brought a step that this export has since released, aborted or rewound.

If the stream has been rewound in this cluster, every consumer gets the imported steps from that number on, even one
that had released them before the export.

A step that the cluster already has is read from the cluster, as a check, and its files are not read. If the check
fails, the import exits with 6, or with 75 while the missing nodes may return. The step then needs
[restoring](../../docs/recovery.md#restoring-steps).

A cluster that [may have lost whole streams](../../docs/recovery.md#streams-that-are-lost-whole) may have had later steps than
the export, and so may a stream that a salvage has put in doubt. So its consumers get `data_lost`, unless the model goes on with the very next step, or rewinds to it or
before. Numbers that the disks show the stream to have skipped do not count, and nor do steps that the folder shows
to have been released before the loss. If no stream is missing, run `sluice forget` before the import.

A salvage cannot tell a step that was lost in its last second from a number that the model skipped. So the first such
number stays in doubt. Consumers are told of it whenever a later restore brings them past it, but that restore does not
fail for it. If release 0.4.0 or an earlier one made the salvage, no list of the lost steps exists, and a restore exits
with 6 and says so.

Until an import has brought its last step, an export of that stream exits with 1. An import that is refused at its first
step, because the stream has another of that number, does not count.

A repeated import skips the steps that it imported before and that have been freed since. It knows them by a receipt
that it leaves in the folder. For a folder that is read-only or copied, the stream's record has a receipt too, for the
export that began the stream, up to its first gap. Any other step whose number the cluster has used is a gap, and can be
put only after a rewind. If the cluster has forgotten a stream for which the folder has its receipts, only `--restore`
puts that again.

An export of release 0.2.0 has no records. Its steps show one participant and the default fill timeout, and every group
is told of the next rewind, whatever it had read.

## Rewound steps

An import without `--restore` leaves out the steps that an export has marked as rewound. If nothing has replaced them,
it says so, and in the cluster that they came from it then exits with 1.

If the cluster has had a saved step and has rewound it since, an import without `--restore` stops there, and exits
with 1. The rewind of an interrupted restore does not count. If a writer went on after that rewind, and another
has followed, the import also needs `--of-attempt`.

No import puts a rewound step after one that a writer has put since the rewind, unless it has `--skip-gaps`.

A prune spares the released steps that no rewind has discarded, and the steps that an import from this folder has put back into their own cluster, or into any other. If the
folder was read-only at the time, export again before you prune.

When a later attempt's step is saved under the same number, the rewound one moves to `.rewound/STREAM/` in the folder,
where Zarr's tools can still open it.

## Attributes in Zarr's files

An attribute that is NaN or infinite is written without quotes, as Zarr's own Python package writes it, although strict
JSON parsers refuse that. A `_FillValue` or `missing_value` of NaN masks nothing, and is left out. Other such values are
rounded to the floats that the array holds.
