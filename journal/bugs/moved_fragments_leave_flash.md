# moved_fragments_leave_flash

**Found by** three models independently, testing the ledger, the store and the operator's commands. Also
`drain_takes_steps_off_flash`.

**How it showed.** Two nodes were drained in turn, or paused for 9 s, while steps were wholly on flash. `status` said protected.
After a reboot of every host, with no disk lost, those steps gave `data_lost`.

**Cause.** A node adopted a fragment as soon as it had it in memory, and the old holder then deleted its synced copy. The ledger
counted the fragment as spilled from that moment. An adopter with full flash, or a step that was being read, never closed the gap.

**Fix.** From a living node, a fragment on flash is adopted only once the adopter has synced it. From a dead one it is adopted in
memory, and the ledger notes the adopter as unsynced. An old holder keeps its copy until the adopter has reported its share
spilled and the move is on disk, and takes the fragment back if it returns before that. Steps that have been on flash are spilled
again also while pinned. [The design](../moving-on-flash.md) has the options.

**Tests.** `FlashMovesTest`, in the staged simulator.

**Cost.** A drain runs at the speed of the staying nodes' flash, waits while that fails, and is refused if it is too small. A
buffer has two more stored fields.
