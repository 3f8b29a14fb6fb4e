# down_of_another_account_says_nothing

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** `down` exited with 0 on another user's running cluster. It did the same on the folder above a cluster's, which is
`down_on_wrong_folder_succeeds`.

**Cause.** What it could not read or find counted as taken down.

**Fix.** If it finds nothing, it fails where the folder is unreadable or another user's, or a cluster lies just below. Otherwise it succeeds, so that
it can be repeated.

**Test.** `test_down_of_another_account_says_nothing` and `test_down_on_wrong_folder_succeeds`.

**Cost.** None.
