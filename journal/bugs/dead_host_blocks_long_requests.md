# A dead host's ranks each held up other jobs' long requests in turn

**Found by:** a model, testing the fix of [long_messages_pass_memory](long_messages_pass_memory.md), which had caused it.

**How it showed:** A host vanished while its 128 ranks sent a declaration of 400 KB. Another stream's put, with one of 20 KB, failed after 15 s. And
readers of a long declaration behind a slow link delayed a get of three bytes by seconds.

**Cause:** Only a request that had been let in was timed, so each dead rank got its own 2 s. And every reply with a declaration took turns, however short.

**Fix:** When one client stalls, the node also hangs up on its host's other clients that it has not heard for 1 s. Any that are alive connect again.
Short declarations do not take turns. Less patience for those that have waited was rejected, since a live client on a lossy link would never get through.

**Test:** `test_dead_host_blocks_long_requests` in `tests/bugs/room/test_bounded_work.py`.

**Cost:** Long messages still wait up to 2 s for each host that dies in the middle of one.
