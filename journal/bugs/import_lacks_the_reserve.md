# A full cluster's export did not fit an identical one

Also reported as `full_backlog_one_step_short`.

**Found by:** a model, testing export, in one of 14 moves of a full cluster with five streams.

**How it showed:** A backlog filled five nodes, and a second stream then put one step. The import stopped some steps short of the backlog's end.

**Cause:** A stream's oldest step may use the reserve for a lost host, and a backlog may not. In the first cluster the oldest step came last, and went
there. The import puts it first, so the same bytes end with a backlog.

**Fix:** The importer says whether the whole export may fit at once. If so, its steps may use the reserve when flash is full, and still leave other streams
their next steps. Letting every import do so was rejected: one that is too large would take the room in which its consumers write their results.

My first form of that check went by raw capacity alone. A model that tested it showed that an export which only just passed, or one into a cluster that held
other steps, then took the whole reserve, and its consumer's first result had no room (`import_takes_results_room`). Now the cluster's other streams count,
and all but one step of each exported stream must fit outside the reserve.

Packing brought the bug back. The importer judged before it had put anything, and so by raw sizes, by which a packed backlog never fits. It now judges again whenever it begins to wait
for room, and tells the ledger for the step that waits. One ratio for the whole export still failed the test, because a stream of noise spoiled it, so each stream has its own.

**Test:** `test_import_lacks_the_reserve` and `test_an_export_that_cannot_fit_leaves_the_reserve`, in `tests/bugs/export/test_full_clusters.py`.

**Cost:** An import reads all its manifests before it begins. After one that fills memory, repair may wait for a release, as in the first cluster.
