# restart_keeps_unreachable_address

**Found by** a model, trying two leads.

**How it showed.** A node was started once with `--interface lo`, and then without it. Another came back on a new address, on a host with
`ip_nonlocal_bind`. Each kept its listed address, so the others could not reach it. No step was lost, and `status` named the address.

**Cause.** `ChooseHost` in src/launch/node_process.cpp keeps a listed address if the host can bind to it.

**Fix.** **Still open.** One start with the right `--interface` mends it. Not tried: look for the address among the host's cards, and drop a loopback
address if the other members have none.

**Test.** `test_restart_keeps_unreachable_address`, which is expected to fail.

**Cost.** None yet.
