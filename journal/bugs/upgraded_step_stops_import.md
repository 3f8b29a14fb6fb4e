# upgraded_step_stops_import

**Found by** a model, testing export.

**How it showed.** An import into a cluster that was upgraded in place stopped at a step that the cluster still had, with "another step of that
number".

**Cause.** The ledger has no fingerprint for an earlier release's steps. Clients derive one, from the cluster's id, which the ledger lacks too.

**Fix.** The importer looks at the step first, and names its generation if the fingerprints agree.

**Test.** `test_upgraded_step_stops_import`.

**Cost.** One more request for each imported step.
