# drain_leaves_racks_unprotected

**Found by** a model, testing the fixes of recovery.

**How it showed.** With `--parity 2 --survive rack`, a drain from racks of 3, 2 and 1 hosts to 3, 1 and 1 exited with 0, and the cluster was never
called protected again. Release 0.6.0 [called it protected falsely](unequal_racks_void_second_parity.md).

**Cause.** The check before a drain does not ask whether the racks that stay can give the cover that the cluster was founded for.

**Fix.** `RacksCostCover` judges both the status and the drain. A drain is refused if it would newly cost that cover, and says where to add a host.

**Test.** `test_drain_leaves_racks_unprotected`.

**Cost.** None.
