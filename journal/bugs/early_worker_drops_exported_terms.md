# early_worker_drops_exported_terms

**Found by** a model, testing export and import.

**How it showed.** A worker started beside the next job's import. Its group then got every step in place of every
second, and lost its `max_lag`.

**Cause.** The first worker subscribes with default terms, and the import kept a group's terms as if someone had chosen
them.

**Fix.** A subscription notes that only a worker has made it. An import then gives it the exported terms. Comparing the
terms with the defaults would not do, since `subscribe --every 1` is a choice.

**Test.** `test_early_worker_drops_exported_terms`.

**Cost.** One byte for each subscription.
