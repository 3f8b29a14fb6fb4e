# down_deletes_live_key

**Found by** a model, testing the operator's commands. Also `init_replaces_live_key`.

**How it showed.** `down` on the folder that `init` wrote deleted the only key of a running cluster with an unreleased step. `init --force`
replaced it likewise.

**Cause.** `down` asked the cluster only if it had nodes to stop, and `init` never did.

**Fix.** A key is at stake in the [one check](../one-check-before-deleting.md) like any data. It goes only if a quorum says that no step is
unreleased, or if members' folders beside it show that. `init` gained `--discard`, and no longer writes over a key whose cluster file is
missing.

**Tests.** `test_down_deletes_live_key`.

**Cost.** Replacing the files of a stopped cluster whose nodes keep their folders elsewhere takes `--discard`, where `--force` did.
