# staged_reboot_calls_flash_lost

**Found by** a model, testing the operator's tools.

**How it showed.** Two hosts were shut down in turn and repaired around, with flash full. After all had been off, those two booted
late. Until they did, a third of the steps on flash gave `data_lost`, and `status` advised releasing them.

**Cause.** Their fragments had been adopted in memory. The rebooted adopters said that they had none, which was taken as proof,
though the only copies on flash were on the late hosts.

**Fix.** The ledger notes which nodes a step's fragments left for another's memory, until all are on flash again. While such a
node has neither looked through its flash nor been removed, nothing is written off, and a get says `unavailable` and names it.
Going by dead and recovering nodes would not do: one that lacks lost fragments recovers only after the write-off.

**Test.** `FlashMovesTest.NothingIsLostWhileNodesThatHaveTheOnlyCopiesMayReturn`, and
`ItIsLostOnceTheyAreRemovedOrHaveReturnedEmpty`.

**Cost.** A command, a request and a field in the ledger. The note is for a whole step, so a real loss in it is also `unavailable`
until that node returns or is removed.
