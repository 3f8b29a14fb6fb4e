# two_archives_release_each_others_steps

**Fixed. It lost data.** It was also reported as `two_archives_of_one_group_split_steps`.

**Found by** a model, testing the archive.

**How it shows.** Two archives were left in the default group. Each released steps that the other had not saved, and both exited with 0.

**Cause.** Nothing tied a group to a folder.

**Fix.** The ledger keeps a claim for each archive's group, with the folder's id and path. Another folder is refused, also while the first archive is down. The
bond ends at a misfit, an `unsubscribe`, a rewind of every step, or `--take-over`. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** The ledger gains a command and a field. Going on in another folder of one's own accord needs `--take-over`.

**Tests.** `tests/bugs/archive/test_two_archives_release_each_others_steps.py` and `tests/bugs/archive/test_two_archives_of_one_group_split_steps.py`.
