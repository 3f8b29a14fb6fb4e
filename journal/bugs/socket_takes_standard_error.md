# socket_takes_standard_error

**Found by** a model, reading the client.

**How it showed.** In a program that had closed descriptors 0 to 2, the client's own took those numbers. Whatever the program printed went to a node.

**Cause.** The system gives out the lowest free number. Only the `sluice` command filled them first.

**Fix.** `Descriptor` moves any of those three to a higher number. Filling them with `/dev/null` would change the program's own state.

**Test.** `test_socket_takes_standard_error`.

**Cost.** None.
