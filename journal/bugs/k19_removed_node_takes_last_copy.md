# k19_removed_node_takes_last_copy

**Found by** a model, testing the known issues about loss.

**How it showed.** A paused node with `--discard-on-exit` was removed, and a second host was destroyed. The first woke, deleted its files,
and took the last copy of 4 of 13 steps with it.

**Cause.** The option applied to every exit, also to that of a removed node which steps still needed.

**Fix.** It applies only to SIGTERM and SIGINT.

**Tests.** `test_k19_removed_node_takes_last_copy`.

**Cost.** Such a node's files stay until `down`, as they do without the option.
