# repeated_import_ignores_keep_open

**Found by** a model, testing export and import.

**How it showed.** An import was repeated with the `--keep-open` that had been forgotten. It exited with 0, the stream
stayed closed, and analysis ended before the model began.

**Cause.** The option only kept the import from closing the stream.

**Fix.** It opens a closed stream that has had no later step. It does so when the import begins, since at its end that
could undo the close of a model that ran beside it.

**Test.** `test_repeated_import_ignores_keep_open`.

**Cost.** None.
