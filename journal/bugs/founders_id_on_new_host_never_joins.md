# founders_id_on_new_host_never_joins

**Found by** a model, testing release 0.6.0.

**How it showed.** A new host that takes a drained founder's id runs for ever, and never joins. Right: it joins, or exits and says that this id is
tied to the founder's address. With a fresh id, which is the control, it joins. Got: it calls itself by the drained founder's address, and stays out.
The status and every node's log blame NAT and firewalls, and advise `--advertise`, which is overridden too.

**Cause.** `NodeProcess::Bind` (src/launch/node_process.cpp) takes the address from `founders` for any id below their number, whether or not the file
still lists that founder. `Rack` does the same with the hosts file's rack.

**Fix.** **Open.** The rule that its finder proposes: what the cluster file says of a founder holds only while it lists that founder. Nothing was
tried.

**Test.** `test_founders_id_on_new_host_never_joins`, which is expected to fail.

**Cost.** None.
