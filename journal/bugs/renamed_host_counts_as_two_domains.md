# renamed_host_counts_as_two_domains

**Found by** a model, testing folders and mounts.

**How it showed.** A host was renamed and one of its nodes restarted. It then counted twice, and its loss cost steps.

**Cause.** Domains followed names.

**Fix.** A node with the boot id and the address of its last process stays on that one's host.

**Test.** `test_renamed_host_counts_as_two_domains`, and `HostsTest`.

**Cost.** None.
