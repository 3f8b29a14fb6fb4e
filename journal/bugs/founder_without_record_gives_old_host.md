# founder_without_record_gives_old_host

**Found by** a model, testing the changes for nodes that move.

**How it showed.** A founder's id was started on a spare host after `clean` or `down` had cleared its folder. It announced the first host's address, and stayed dead or never joined.

**Cause.** Only the node's own record said that it had moved.

**Fix.** A founder with no record of its run counts as moved if its founding address is not this machine's, or the cluster file lists it elsewhere.

**Test.** `test_founder_without_record_gives_old_host` in tests/bugs/deleting.

**Cost.** One lookup of a name at such a start.
