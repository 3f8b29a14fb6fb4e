# durable_step_needs_one_hosts_disk

**Found by** a model, testing recovery.

**How it showed.** A step was called durable while one host had two parts of its stripes, and was lost with that host's disk.

**Cause.** `durable` ignored failure domains.

**Fix.** While any node knows of fragments that should move, the status walks the placements of the steps whose holders share a host. One that has two
parts there is not durable, and is named.

**Test.** `test_durable_step_needs_one_hosts_disk`, and `HostsTest`.

**Cost.** That walk, during repairs.
