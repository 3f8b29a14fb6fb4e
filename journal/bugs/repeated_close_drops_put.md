# repeated_close_drops_put

**Found by** a model, testing the connectors.

**How it showed.** `writer.close()` was interrupted while it waited for a `start_put`, which cancelled that put. A second `close()`
succeeded, and nothing ever reported the put.

**Cause.** The put was taken off the list, and marked as reported, before the wait.

**Fix.** A put leaves the list only after its own result, and counts as reported only once its own error has been raised. The second `close`
gives `CancelledError`.

**Test.** `test_repeated_close_drops_put`.

**Cost.** None.
