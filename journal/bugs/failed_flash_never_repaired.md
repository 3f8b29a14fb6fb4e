# failed_flash_never_repaired

**Found by** a model, testing the store.

**How it showed.** One of six nodes lost its flash behind a backlog. It rebuilt into its own memory until that was full, and the
cluster stayed unprotected although the others had room. A node that was restarted with `--flash 0` did the same.

**Cause.** A fragment moved only if its node took no puts. Nothing told the ledger that a living node could not keep its share.

**Fix.** The node [sheds](../shedding.md) such a share, and others adopt it. It also reports what is no longer on its flash, so
that a share which fits in its memory counts as protected and not as spilled.

**Test.** `test_failed_flash_never_repaired`, and `BadDeviceTest` in the simulator's staged tests.

**Cost.** Two commands and a field in the ledger. The node's memory still fills with what it rebuilt first, so puts go around it
until those steps are released.
