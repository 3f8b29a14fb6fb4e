# Restores with gaps

## The problem

A restore rewinds the stream, so consumers discard their results from the first lost step on. It refuses if the folder
lacks any step that the rewind discards. The manual's way past that refusal was a rewind by hand, and four bugs came from
it: aborted and replaced steps returned, an archive set its rows aside, and consumers lost a result with no error.

The drawn chains of `test_chains_of_backups.py` showed that the refusal is common. A subscriber that takes every second
step, and lags, leaves the odd steps freed between held ones. The next job's backup then lacks those for good.

## Options

| Option | Outcome |
|---|---|
| Put lost steps back in place, with no rewind | Not built. It would need no step but the lost ones, but a step's generation, pins and releases would have to survive a salvage that has dropped its record |
| Make the import guess that a rewind by hand was meant for a restore | Rejected. A model's restart looks the same |
| Let the ledger work out what a restore's rewind leaves missing | Rejected. It cannot tell a step that was freed unread, as nobody wanted it, from one that was read. Only the saved record can |
| One number: where the restore ends | It is what the ledger had. It reports the first gap and hides any later one, and it took a half-filled step for saved |
| The restore's rewind names the steps that it cannot bring back | Chosen |

## The rule

`--restore --skip-gaps` rewinds although the folder lacks steps, if those are freed or lost. It never discards a step
that an export could still save. The rewind carries the lowest 256 such steps. When the stream passes one of them, or is
closed, its consumers get `data_lost`. A step that is put again leaves the list, and so do those that a requested rewind
reaches. The list is part of the stream's exported record.

An index also keeps the saved steps that have been released, since their files stay anyway. So a folder that is exported
to regularly seldom has a gap.

## What stays

Parts of an import do not rewind, since a part may find a step unreadable that part 0 has not read. The operator begins
with one process, and interrupts it after the rewind.
