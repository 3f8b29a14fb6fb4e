# founder_returns_on_new_port

**Found by** a model, testing the operator's commands.

**How it showed.** Each founder of a `node --dir` cluster lost its folder in turn, and came back on a new port. In the end no address in
`cluster.json` led anywhere.

**Cause.** The node bound its port before it read the cluster file.

**Fix.** It reads the file first, and takes the listed port if it has no other. It takes only the port, since a replacement may be on
another host.

**Tests.** `test_founder_returns_on_new_port`.

**Cost.** None.
