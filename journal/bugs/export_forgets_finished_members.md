# export_forgets_finished_members

**Found by** a model, testing export and import.

**How it showed.** Of 500 members of an ensemble, 243 were left out of an export that exited with 0. In the next job
their readers were not told of a rewind, and counted steps twice.

**Cause.** The ledger keeps only a hash of a dormant stream's name, and an export saved streams by name.

**Fix.** An export reads the table of dormant streams page by page, and an import adds them by hash. One that is already
awake in the new cluster has a name there, and is imported as any other. See [the
design](../dormant-streams-in-exports.md).

**Elsewhere.** Quotas were saved only for streams that the export named. Now a whole export has all of them
(`test_quota_of_unbegun_stream_vanishes`).

**Test.** `test_export_forgets_finished_members`.

**Cost.** Up to 258 more requests in each round of an export, and about 30 bytes of the index for each dormant stream.
