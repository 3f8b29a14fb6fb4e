# check_counts_racks_reserve_as_room

**Found by** a model, testing the operator's tools.

**How it showed.** With `--survive rack`, `sluice check` said that 2.5 steps fitted and that the cluster kept up. The second step never got room.

**Cause.** The forecast left one host's memory for repair, where admission leaves a rack's. The sizing page did the same.

**Fix.** Both leave a rack's. The forecast is for clusters that do not exist yet, so it cannot call admission's sum, and takes the racks to be equal.

**Test.** `test_check_counts_racks_reserve_as_room`.

**Cost.** None.
