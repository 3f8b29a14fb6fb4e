# c_error_at_exit_double_free

**Found by** a model, testing the client libraries.

**How it showed.** A C call that failed in an `atexit` handler aborted with a double free, and the last message was garbage there.

**Cause.** The last error was a `thread_local` with a destructor, which `exit` runs before the handlers.

**Fix.** The thread-local has no destructor. Its message is a block that a pthread key frees as a thread ends, which `exit` does not do. Reporting also no longer needs memory that it may not get. The library is marked never to be unloaded, since that key's destructor is its code.

**Test.** `test_c_error_at_exit_double_free`.

**Cost.** `dlclose` leaves the library mapped.
