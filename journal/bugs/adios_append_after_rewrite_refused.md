# adios_append_after_rewrite_refused

**Found by** a model, testing the clients.

**How it showed.** One rank opened its program's stream with `Write` again. Another's `Append` then got `rewound`.

**Cause.** A later `Write` drew a new key for its rewind, which so looked like another program's.

**Fix.** It keeps the program's key.

**Test.** `test_adios_append_after_rewrite_refused`.

**Cost.** None.
