# interrupted_up_not_finished

**Found by** a model, testing the operator's commands.

**How it showed.** Ctrl-C between two of a first `up`'s files left a folder that the next `up` refused, and drafts that `down` never
removed.

**Cause.** `local.json` was written last, so the cluster file passed for one of `init`.

**Fix.** It is written first, and without a cluster file or nodes it counts for nothing. Drafts have `.draft-` in their names, and go with
their file.

**Tests.** `test_interrupted_up_not_finished`.

**Cost.** None.
