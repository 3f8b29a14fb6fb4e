# archive_cannot_return_to_its_cluster

**Found by** a model, testing the operator's tools.

**How it showed.** A stream was exported and imported, and its archive saved one step from the new cluster. The move was then given up, and the model
went on in the old cluster. The archive exited with 1: "a model has put stream 's' step 0". With the advised `--replace`, it set aside all the rows
that it had saved from that very cluster.

**Cause.** The log remembered only the last stream that it had followed, so `MeetWriters` took the old cluster's first step for a restart.

**Fix.** The log also remembers the stream before, and how far it had followed that. If it returns there, only later steps count as written anew. A
rewind there, or a cut elsewhere, lowers that mark. Treating the stream as the log's own again would let its rewinds remove the other cluster's rows
unasked.

**Test.** `test_archive_cannot_return_to_its_cluster` and `test_returning_archive_replaces_what_the_two_clusters_differ_in`.

**Cost.** The rows from the other cluster still need `--replace`, even if they are the same steps. A return after two moves counts as a new run.
