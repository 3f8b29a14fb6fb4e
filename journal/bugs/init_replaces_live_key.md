# init_replaces_live_key

**Found by** a model, testing the operator's commands.

**How it showed.** `init --force`, run again beside a cluster with an unreleased step, replaced its only key. No new client could connect.

**Cause.** `init` never asked the cluster that the old file names.

**Fix.** That of [down_deletes_live_key](down_deletes_live_key.md): a key goes through the one check, like any data.

**Test.** `test_down_deletes_live_key` covers both commands.

**Cost.** `init` needs `--discard` where nothing shows that no step is left.
