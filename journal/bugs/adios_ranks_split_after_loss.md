# adios_ranks_split_after_loss

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** After a reboot and the writer's restart, rank 0's `BeginStep` succeeded while the others threw the old loss again, and the job hung.

**Cause.** Each rank has a reader of its own, which hears of the loss once. Only rewinds were passed over as rank 0's to deal with.

**Fix.** So is that news. The step's fingerprint still shows that the ranks have the same step, and they now [fail together](adios_repeated_end_step_drops_gets.md).

**Test.** `test_adios_ranks_split_after_loss`.

**Cost.** None.
