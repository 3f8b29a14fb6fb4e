# retried_pipe_seals_other_bytes

**Found by** a model, testing the clients and connectors.

**How it showed.** `model | retry sluice put ... -` met backpressure. The first try used up the pipe and exited with 75.
The second sealed what was left, and exited with 0.

**Cause.** The command read its input before the step had room, and kept the retryable exit code.

**Fix.** It waits for the first byte without taking it, and then for room. After a later failure it seeks back in a
file, and exits with 1 for a pipe.

**Test.** `test_retried_pipe_seals_other_bytes`.

**Cost.** One more request for each put from a pipe. The program that feeds it waits while there is no room.
