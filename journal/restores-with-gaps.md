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

## One record of gaps

At first a step left the list when the stream passed it, and lived on only as a `Loss`. But a `Loss` is news: one
interval, which a rewind cuts off and the next loss replaces. Each path that did either had to rescue the gap, and three
did not. Now `Stream::gaps` keeps a lost step until a step of its number is declared, or a rewind that is no restore's
reaches it. The step is `ahead` or `passed`. Passing makes news, and a restore's rewind puts it ahead again. A `Loss` that
is replaced or cut off first leaves there the steps that it is known to have cost, and the first that it may have cost.
An import adds each complete step that it cannot bring. `core/streams/gaps.cpp` has all of these rules.

| Other option | Outcome |
|---|---|
| Add every step that a salvage drops, at once | Rejected. Some were owed only to laggards or observers, or had been released, and every consumer would hear of them |
| Let the export mark a step that is lost past the parity | Rejected. It would miss a copy that is damaged later, and every earlier release's export |
| Give a move after a salvage a restore's rewind | Not built. Consumers would get `rewound` in place of `data_lost`, but the two clusters would count attempts differently |

Each set keeps 256 notes, and beyond that counts the numbers between its oldest gaps as lost too.

## What stays

Every group hears of a gap, even one that had released the step, or does not take it.

Parts of an import do not rewind, since a part may find a step unreadable that part 0 has not read. The operator begins
with one process, and interrupts it after the rewind.
