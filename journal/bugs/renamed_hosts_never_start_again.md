# renamed_hosts_never_start_again

**Found by** a model, testing folders and mounts.

**How it showed.** A cluster in a shared folder could never start once its hosts had other names.

**Cause.** A node from another host wants a running node to say that it is missed, and none could be the first.

**Fix.** A node that finds its own memory is on its own machine, and starts.

**Test.** `test_renamed_hosts_never_start_again`.

**Cost.** Hosts that were also rebooted are still refused, since that looks like another job with the same name. Start them once under their old
names.
