# shared_folder_refuses_new_host

**Found by** a model, testing a fix of the start on another host.

**How it showed.** A node of a shared folder could not start on another host, even with `--discard`.

**Cause.** Its host was part of what makes a run the same, since two jobs may share the run name `default`. And a founder always took its first address.

**Fix.** It may move while its cluster answers and has no running node of that id. The usual check for steps that need its old memory follows. It lists its new address in `cluster.json`, so clients find a cluster of which every node has moved. With nobody answering it is refused as before: all nodes of a second job would otherwise wait for each other at the old addresses.

**Test.** `test_shared_folder_refuses_new_host` in tests/bugs/deleting moves all three founders in turn.

**Cost.** A start on another host asks the cluster first.
