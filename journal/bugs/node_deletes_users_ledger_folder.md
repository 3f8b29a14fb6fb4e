# node_deletes_users_ledger_folder

**Found by** a model, following other testers' leads.

**How it showed.** `node --state-dir .` deleted the user's own `ledger/` with all in it, and so did `down`.

**Cause.** The node's copy of the ledger was removed as a tree, also at a first start. `node.log` and `crash.log` were removed by name.

**Fix.** Only the two files of the copy and their drafts are unlinked, and the folder if that empties it. A first start deletes nothing.
Logs go only if the node wrote them. A `node.json` with no `machine` is not taken for a record.

**Tests.** `test_node_deletes_users_ledger_folder`.

**Cost.** `node.log` in a `--state-dir` stays after `down` if only an earlier release wrote it.
