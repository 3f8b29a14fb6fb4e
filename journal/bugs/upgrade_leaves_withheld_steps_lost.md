# upgrade_leaves_withheld_steps_lost

**Found by** a model that read the conversion of release 0.3.0's withheld steps. **Fixed.**

**How it showed.** Release 0.3.0 has gone on with wrong folders, and withholds steps. It is upgraded in that state, and then the true folders return.
That release would have handed the steps back. They stayed `data_lost`.

**Cause.** Only the missing disks can say which of the steps have ended, and [the code that asked them was deleted](../missing-disks.md). The conversion took the loss as accepted, though nobody had accepted it.

**Fix.** The rules that were deleted still exist, in the sealed ledger. So the converted state keeps that release's last snapshot, and a returning node makes the entries that its old
program would have. Every replica applies them to the snapshot by the sealed rules, converts it again, and takes over each stream that it hands back. Until then, every stream that could
get a step back says `unavailable`. Nothing has happened to such a stream since the upgrade, so nothing is merged: its record is replaced.

| Option | Verdict |
|---|---|
| Convert into a salvage that waits, and serves nothing | Steps that were put meanwhile have their fragments in the wrong folders. Only a cluster that serves can rebuild them on the true ones, a node at a time |
| Go on from the true folders' history | It loses those steps too, and revives what was aborted or released meanwhile |
| Keep the steps in today's ledger, hidden, with a command for what a disk saw end | It leaves out the steps that only the missing disks know. With those it is most of what was deleted |
| A recipe in the manual, which put the old copies back | This was the state before. It undid all that had happened since |
| Let the sealed rules decide, and freeze the streams | Chosen |

**Cost.** A cluster that lost its disks for good under 0.3.0, and never ran `sluice forget`, takes no new stream after the upgrade until the loss is accepted. While it waits, each node holds the old snapshot
beside its ledger, outside the ledger's budget.

**True folders that return together.** The salvage then lacks the folders that stood in. If no step lives in those, it goes on, and puts every stream in doubt. Otherwise it waits, and an accepted loss gives up
only what was put meanwhile. My first version looked for such steps without the log's unapplied entries, and went on.

**What stays as it was.** The steps come back once the parity covers the folders that are still missing. One that had not reached every flash may read as lost until the last folder is back.
If 0.3.0 left two histories, and the true folders' one can go on without any node of the other, it does so when it starts alone.

**Tests.** `test_salvaged_stores.py` has five stores that 0.3.0 recorded: with an abort meanwhile, a release that only the true folders saw, steps that only they know, and two histories.
