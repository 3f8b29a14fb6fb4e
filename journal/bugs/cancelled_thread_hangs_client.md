# cancelled_thread_hangs_client

**Found by** a model, testing the clients and connectors.

**How it showed.** `pthread_cancel` of a waiting thread hung it and its whole client for ever.

**Cause.** The caller's thread runs the client's loop, and `epoll_wait` is a cancellation point. The unwinding left the
loop taken.

**Fix.** Cancellation is put off for the length of each C call, and wherever a C++ caller posts to the loop or runs it.

**Test.** `test_cancelled_thread_hangs_client`.

**Cost.** A cancelled thread ends only after its call.
