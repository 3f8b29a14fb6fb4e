# unseen_memory_is_called_lost

**Found by** reading, and shown on nine nodes.

**How it showed.** Four nodes with no vote started with another `/dev/shm`. A get said `data_lost`, and the status advised releasing the step. With their
own memory back, the step was whole.

**Cause.** Only a salvage asked whether memory was out of sight. The nodes' stores answered "absent", which readers and repair take as proof.

**Fix.** Such a node answers "failed" for steps from before its join, as it does while flash is missing. Its record keeps that across restarts in one boot.
It ends when those steps are rebuilt or freed, at a salvage, or after `--accept-loss-after`.

**Test.** `test_unseen_memory_is_called_lost` and `test_unseen_memory_can_be_given_up`.

**Cost.** If the memory is really gone, those gets are `unavailable` until the steps are released. `sluice recover --accept-loss` does not cover this case.
