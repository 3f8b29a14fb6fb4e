# python_close_ignores_timeout

**Found by** a model, testing the Python package.

**How it showed.** `close(timeout=1)` took the 15 s of a pending `start_put`.

**Cause.** It waited for each pending put with no limit, and applied its timeout only to the closing.

**Fix.** A timeout that is given covers both. When it runs out the puts go on, so the call can be repeated. With none given, the puts keep their own timeouts: applying the default of 60 s would have made the end of a `with` block cancel a put that was told to wait for ever.

**Test.** `test_python_close_ignores_timeout`, which also checks that the put survives.

**Cost.** With a timeout the wait polls every 5 ms, and leaves the puts to the background thread.
