# put_awaits_second_pipe_first

**Found by** a model, testing the clients' fixes.

**How it showed.** `sluice put FIFO -` and a model that wrote the named pipe first waited for each other.

**Cause.** The command awaited the inherited pipe's first byte before it read anything.

**Fix.** It does that when that pipe has its turn.

**Test.** `test_put_awaits_second_pipe_first`.

**Cost.** None.
