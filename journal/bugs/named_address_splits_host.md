# named_address_splits_host

**Found by** a model, testing the fixes to recovery.

**How it showed.** One machine counted as two hosts, since `sluice init` had listed it by name and a node in another container joined by number. Its
reboot lost protected steps.

**Cause.** The ledger compared addresses as text.

**Fix.** Each node also reports its address as numbers, and the address from which it would call the founders. The second is for hosts whose own name
leads to loopback, as Debian's do. Nodes with one boot id and any address in common are on one host.

**Test.** `test_named_address_splits_host`.

**Cost.** Up to three more lookups of names at a start.
