# with_block_destroys_put_buffer

**Found by** a model, testing the clients and connectors.

**How it showed.** The end of a `with` block raised for a failed put with a buffer, and `retry` then said that the
writer was closed.

**Cause.** The block dropped every put also when it was `close` that had raised.

**Fix.** It drops them only if the body raised, or the writer has closed.

**Test.** `test_with_block_destroys_put_buffer`.

**Cost.** None.
