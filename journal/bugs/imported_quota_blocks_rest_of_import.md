# imported_quota_blocks_rest_of_import

**Found by** a model, testing the fixes of export.

**How it showed.** An import stopped at a gap, or took only one of two streams. The next one waited for room for ever.

**Cause.** The first had already set the export's quota, which the backlog was past.

**Fix.** A quota is set only by an import that has brought all that it covers. Any other says that it has left it out.

**Test.** `test_imported_quota_blocks_rest_of_import`.

**Cost.** Streams that share a quota and are imported one by one need a last import of all, or `sluice quota`.
