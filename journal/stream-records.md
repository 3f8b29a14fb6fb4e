# An export carries its stream

Models testing backups found 14 bugs that lost data or gave wrong answers, and most had one cause. An export held steps, and an import put them through
the public API as a model would. So all that the ledger knew of the stream was gone after a move, and the importer had to pass for a writer and for every consumer.

## The record

It is the ledger's own `Stream`, encoded with only the fields that mean something elsewhere. Dormant streams are stored like that already, so the encoding
has numbered fields and must stay readable anyway. I chose it over a copy in JSON, which would have been a second description of the news rules to keep
in step. The price is that people cannot read it, and that the ledger must check it for soundness, since its rules trust their invariants.

Attempts come along, since news is counted in them. That made one new problem: a consumer that already waits in the new cluster is in attempt 0, and would
be told of every old rewind, and discard results that never come again. It is sent back to resume as a new reader, by the path that a harmless salvage uses.

A stream that has a history in the importing cluster cannot take another's attempts. It learns only how far each group had read, and owed news makes it a gap.

## A step's two declarations

I first meant to declare the step as it had been, and to let the importer put as rank 0. Reading the rules showed the cost: admission and the ledger's
budget size a step by its participants, so a step of 4,096 ranks would no longer fit a small cluster, and all puts of one rank go to the same nodes. So the
importer still fills a step under a declaration of its own, and the ledger keeps the three fields that differ, to show to readers. Admission did not change.

The importer holds no lease, which it never needed: a commit names only an epoch. Nobody else can put to its step, since a put without that declaration is refused.

## Proof that a step ended

Only a salvage takes a step out of the ledger without ending it. So a saved step that the cluster no longer has is dropped if the era is still the one in which
it was last seen, or its number is freed, or a later rewind covers it. Otherwise it stays, and its files are checked. All that holds only in one history, so the index has the
founding and the landmark of the last export, and any other cluster is refused.

## Streams side by side

Taking one step of each stream in turn would serve a consumer that reads them in step, and deadlock one that reads them one after the other. So a stream that
has no room passes its turn. A step may then wait long for the importer while it has room, so a thread restarts the fill timeouts.
That alone was not enough: [the later streams filled the memory](bugs/import_stalls_streams_read_in_turn.md), so they now begin only as they fit.

## The check

`test_a_move_changes_no_answer` runs 24 random histories of 40 calls twice, once with a move, and compares every answer. It leaves out what is known to differ:
unfinished steps, lost producers, and whether a used number gives `conflict` or `already_freed`.

## Not done

Receipts are still files in the folder. In the ledger they would need a fingerprint for every step ever imported, and a bound on that brings the false gaps back.
