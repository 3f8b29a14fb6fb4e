# put_gives_up_on_named_pipe

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** A put gave up before the model had opened its named pipe, and the model then hung.

**Cause.** The fix of [retried_pipe_seals_other_bytes](retried_pipe_seals_other_bytes.md) waited for room before any
pipe, but for bytes only on inherited ones.

**Fix.** A named pipe is read first, as before. A failure after that exits with 1.

**Test.** `test_put_gives_up_on_named_pipe`.

**Cost.** None.
