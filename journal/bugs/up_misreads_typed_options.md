# up_misreads_typed_options

**Found by** a model, testing the operator's tools.

**How it showed.** `up --hosts 'a, b, a'` made three failure domains of two, and `--metrics-port 65535` said only that node 1 had stopped.

**Cause.** The names kept their blanks, and the sum of port and id was left for the node to refuse.

**Fix.** The names are trimmed, and the port is checked before anything starts.

**Test.** `test_up_misreads_typed_options` in tests/bugs/deleting.

**Cost.** None.
