# restart_keeps_unreachable_address

**Found by** a model, trying two leads.

**How it showed.** A node was started once with `--interface lo`, and then without it. Another came back on a new address, on a host with
`ip_nonlocal_bind`. Each kept its listed address, so the others could not reach it. No step was lost, and `status` named the address.

**Cause.** `ChooseHost` in src/launch/node_process.cpp keeps a listed address if the host can bind to it.

**Fix.** An address is the host's own only if the host can also send from it, or a card has it. A listed loopback address is given up if any other member
has a different kind.

**Test.** `test_restart_keeps_unreachable_address`.

**Cost.** None.
