# The fate of each step

Five bugs of release 0.5.0 said something about a step that the ledger did not know. In each, one record stood for two fates. Options were judged, and only
the chosen ones built.

| The record | It stood for | Now |
|---|---|---|
| A gap | A lost step, or a number that may never have been used | `Gaps::doubted` |
| "This consumer was told" | The first gap, or all that its error covered | `Gaps::untold_from` |
| An empty list of dropped steps | Nothing lost, or a release that kept no list | `Loss::lacks_list` |
| An import's debt | Steps to come, or another run's folder | It waits for an accepted step, if the first number is taken |
| A step that is not live | Lost, or kept and then released, aborted or rewound | The freed steps, and `Loss::kept` |

The plan for the second was to note how far each consumer was told. But all are told the same, the first gap, so one number for the stream is enough.

The plan for the debt was to note it always with the first accepted step. An import that died between the record and that step would then leave an empty
stream whose export succeeds, and the operator might delete the only copy. So it waits only where a refusal is possible.

For the last, the first try took a rewound step for kept if it lay below the first lost one. The test failed: steps go to flash newest first, so a reboot
had lost steps 0 and 1 and kept 2 to 13.

## A restore and its writers

A killed model counts as live for its whole fill timeout, which may be hours. A restore had to be told of its death by a close, which also ends the stream
for consumers.

| Option | Trouble |
|---|---|
| Rewind whatever the writers do | A restore that is typed by mistake ends a healthy model |
| Call silent writers lost after 2 s | Readers get `producer_lost`, even if the restore is then refused and the model was only paused |
| Open each rank, as a new writer does | The same, and it takes a lease for each of thousands of ranks |
| **A roll call** | Chosen. The leader answers whether any writer runs, and nothing else changes. Only the rewind fences |

A renewal may be on its way when its writer is killed. So only one that comes over a second after the call counts, and a refusal takes that long.

## Which export is the newer

With `--replace`, an archive refused every imported step that differed from its row. The plan was to end that wherever two clusters share an import. That
is too wide:

| The export is of | Order | Now |
|---|---|---|
| The archived stream or a descendant, after a rewind | The rewind is in the record | It worked already |
| The same, after a restore or a connector's own rewind | The ancestors show a later attempt, and where its model began | Taken |
| Another job that imported the same export | None. Either may have run first, and the files are the same | Refused |
| A descendant in the same attempt, while the archived stream went on too | None. A move may have been given up | Refused |
| A job that imported nothing | None | Refused |

The hosts' clocks would order all of them, but as a guess. A wrong one brings back [old_export_replaces_newer_rows](bugs/old_export_replaces_newer_rows.md),
with exit code 0, while the refusal loses nothing and says what to do.

## An export that missed a rewind

A stream is exported and then rewound, and its cluster ends. An import into a new cluster puts the rewound steps. The list of bugs claimed that no fix is
possible. A model that had not written that argument checked it.

**The claim holds for the import.** Take two histories that differ only in that rewind. It writes to the old cluster's ledger and nowhere else, so the folder
and the new cluster are the same in both, byte for byte. One of them is the ordinary move, which must succeed. Lineage does not help, since it is written at
the export. So any fix must act at the rewind, or use a third party:

| Option | Verdict |
|---|---|
| The rewind marks the folder | Its caller may be on a host without that folder, and the folder may be copied or read-only. Waiting for it would let a backup block a restart. Without waiting it is no promise |
| An import refuses a folder unless its cluster has ended with it | A killed job never says so, and that is when a backup is needed |
| `sluice down` warns of a rewind since the last export | Possible, if exports left a note in the ledger. It misses killed jobs, and is only a warning |
| The model says where it goes on | It works today. An imported step cannot be put again without a rewind, and that tells the consumers |
| An archive remembers the rewind | It works today for its own rows, if it saw the rewind |

A third reader, also a model, found no gap in that argument. It needs only that the new cluster sees nothing but the folder, so it does not cover an import while the old cluster still runs and could be asked.

What the import gives is a state that the stream really had, as any backup does. The manual keeps its sentence.
