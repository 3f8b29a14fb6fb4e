# Judging an import

## The problem

Testers found twenty ways in which an import or a restore exited with 0 and left readers the wrong steps. They had three
causes. The importer decided step by step, from whatever the cluster answered. Its rewind was a plain one, which says
that a model will put everything again. And a stream that could not take the export's record just dropped it.

## What was chosen

- **One function, `Judge`, looks before anything changes.** It compares the folder with the stream's record, and says
  which steps are put, skipped or left out. It runs again after the restore's own rewind.
- **A rewind has a kind.** A restore's keeps aborts and retirements, and discards nothing that a later import must ask
  about. The archive reads the same field, and keeps its rows.
- **The ledger refuses an import that would break a promise,** in the command that would apply it, so that no release
  can come between the check and the change.

## Options

| Question | Option | Why not, or why |
|---|---|---|
| How does a restore rewind? | A new command | It would have needed its own token, repeats, wait for the disks and checks of the epoch, all of which `Rewind` has |
| | Two more fields of `Rewind` | Chosen |
| Who reports steps that a backup lacks? | Only the ledger's list of dropped steps | The copy on disk may be behind, so the list proves a loss and never its absence |
| | Only `restored_to` | The operator would learn of it last, from the consumers |
| | Both | Chosen. The list makes the restore exit with 6, and `restored_to` tells consumers |
| When may steps have been replaced? | Refuse the whole restore | No option would then put back just the steps before the rewind, which are beyond doubt |
| | Put those, and name the rest | Chosen |
| A rewind before the import | Tell the groups late | One that has read the new attempt would discard good results |
| | Refuse | Chosen. The stream notes the last record that it learnt from, so that a repeat is not taken for a late import |

## Wrong guesses

Keeping an abort through the rewind looked like one line. But two checks took any used number after a rewind as proof
that a writer had gone on, so a restore would have refused itself as a mixture, and an export in the middle of it would
have marked the saved steps as replaced. Reading found both before any test did.

Of 102 older tests of exports, eight failed, all for one reason: they restored by a rewind and a plain import. That is
the very history of `import_revives_rewound_steps`, so they now give `--restore`.
