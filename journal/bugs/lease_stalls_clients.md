# lease_stalls_clients

**Found by** a model, reading the code.

**How it showed.** As a suspicion. With a lease on a file in `/dev/shm` that is named like a flow file, a put then waited for the lease to
be broken.

**Cause.** A client opens such files to remove those that are unused, and opening waits for a lease's holder.

**Fix.** They are opened with `O_NONBLOCK`.

**Tests.** `test_a_lease_on_a_leftover_stalls_no_client`.

**Cost.** None.
