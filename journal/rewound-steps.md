# What an export does with a rewound step

## The problem

A rewind means either "these steps are unwanted" or "these steps are lost, and I am about to restore them". An export that runs from a timer can fall
between the rewind and the import. Release 0.3.0 guessed which was meant. The ledger kept a flag for a rewind over steps that might be lost, an import
set it when it could not read a step, and an export refused the whole stream while it was set. At least six reported bugs were cases that the flag missed. The last,
[a purge that nothing has noticed](bugs/rewind_over_unnoticed_purge.md), leaves a ledger that is the same byte for byte as after a rewind that was meant.

## The choice

The export does not need to know. It lists such steps apart, and moves their files aside when another step takes the number. `import --restore` puts them
back, and `prune` deletes them. Two fields of a stream, a ledger command and two of an export's six refusals went with the guess. The command has
more code than before, all of it for the new options.

| Option | Why not |
|---|---|
| Count every rewind over steps on flash as a restore | After each ordinary rewind, the export at a job's time limit would refuse the stream, and so lose its unsaved steps |
| Have a rewind read the steps that it discards | It would take as long as reading the backlog, and hang with a hung device |
| A plain import into the same cluster takes the rewound steps | It is attractive, because the export in between would then change nothing. But rewind to 5 on purpose, lose 2 to 4, and restore: the diverged 5 to 9 come back unasked |
| A plain import leaves them out and exits with 0 | A script that ran `rewind` and `import` under 0.3.0 would report a restore that did not happen. So it exits with 1 in the steps' own cluster. In another, as at the start of the next job, it only says so |
| `--restore` takes only the last rewind's steps | A repeat after an export would then take the rewind before it, so the command would not be repeatable |

None of these was built. Each fails on paper.

## Never mixing attempts

My first rule for `--restore` was to take the rewound steps above the stream's end. That fails if steps 5 and 6 were released before the export, 7 to 9 are
saved, and the model rewinds to 5 and puts a new step 5: the old 7 to 9 would follow it. So each export notes whether a writer has gone on, which it has if the
stream's last step lies past the rewind and is not one that an import brought back. An import puts steps in order, so the last step is enough. That is why
restored steps stay in the list until none is left waiting.

## Rewinding unasked

`--restore` rewinds by itself, and a rewind discards steps, so this could have become a new way to lose them. It first reads and checks the folder's copy of every step that
the rewind would discard, looks at the stream again, and refuses while a writer is attached. A writer that opens and has a put acknowledged between that last
look and the rewind, a few milliseconds, loses that put as it would to any rewind, and is told so. The manual says to stop the model first.

## What a second reader found

Most of it had one cause: an import and a prune believed the index, which is only as new as the last export. Random series of 28 puts, releases, rewinds, exports, imports,
prunes and reboots, some in parts or read-only, mixed two attempts in 4 of 60, and in none of 168 after the fixes. The other cases came from reading, and each then failed in a test.

| What happened | The rule now |
|---|---|
| Saved steps followed a new attempt's earlier ones, if those numbers had been freed before the export. The same came of `--of-attempt`, and of an old receipt after a reboot | Before it puts a step that a rewind discarded, an import looks at every number that the cluster has used since that rewind |
| `prune` after a restore deleted the backup of the restored steps | It reads their receipts |
| A restore's rewind checked only the last freed step, and only by its number. Consumers were told to drop results that they could not make again | Each freed step must be in the folder, sound, and of the present history |
| A damaged file in the folder made a restore rewind | The step's copy is checked first |
| Of rewound steps from 0.1.0, which all have fingerprint 0, only one was kept in the list | A step is known by its number too |
| An old receipt made a rewound step count as restored once its stream was forgotten | The folder's own record then judges the receipt |
| A lost step that 0.2.0 had saved counted as rewound by a rewind from before it was put | It stays a saved step, as in 0.3.0 |

A plain import still puts steps whose rewind no export has seen, if no writer has gone on. That is how 0.3.0's manual restores a backup.
The cluster cannot tell a writer's step from one that came from another folder, so restoring from two folders in turn needs `--skip-gaps` for the second.

## What it costs

A folder used to shrink as a rewound step was replaced, and now grows until it is pruned. An export says so at the rewind.
