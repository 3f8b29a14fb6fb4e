# named_address_splits_host

**Found by** a model, testing the fixes to recovery.

**How it showed.** One machine counted as two hosts, since `sluice init` had listed it by name and a node in another container joined by number. Its
reboot lost steps.

**Cause.** The ledger compares addresses as text.

**Fix.** None yet. A node could report its address as a number too.

**Test.** `test_named_address_splits_host`, which is expected to fail.

**Cost.** Until then, give such nodes the same `--host`.
