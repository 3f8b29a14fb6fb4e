# stale_folder_lets_down_delete_steps

**Found by** a model, testing the operator's commands.

**How it showed.** `sluice down` without `--discard` deleted a stopped cluster's unreleased steps, because an earlier job's folder of the same cluster
file lay beside theirs.

**Cause.** Of all copies of the ledger in reach it believed the one with the highest index, of whatever founding.

**Fix.** A neighbour of another founding is not asked, unless the key is at stake. Where several foundings are at stake, as for `clean` or `init
--force`, each one's steps count.

**Test.** `test_stale_folder_lets_down_delete_steps`.

**Cost.** None.
