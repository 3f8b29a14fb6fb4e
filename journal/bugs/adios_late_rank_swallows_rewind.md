# adios_late_rank_swallows_rewind

**Found by** a model, testing the clients.

**How it showed.** Rank 0 of a reader had opened step 2 while rank 1 still computed. The writer restarted at step 1 and closed. The reader got "the stream was closed", and its next run read the new step 1 with no word of a rewind. A loss was suspected of going the same way. It was told, but between two reports of the rewind that followed it.

**Cause.** Every rank had a reader of consumer 0. [To get past news](adios_ranks_split_after_loss.md) that rank 0 had dealt with, the others called again, and that confirms it for the consumer.

**Fix.** Only rank 0 is the consumer. The others observe the step that it has pinned, and so can neither take nor confirm news. If the step has gone before one of them opens it, rank 0 asks again, and every rank throws what it is told.

**Test.** `test_adios_late_rank_swallows_rewind` and `test_a_late_rank_leaves_the_news_of_a_loss_in_order`.

**Cost.** The other ranks no longer write a pin to the ledger, and no longer get their first get's plan with the open, which is one more round trip a step. Not measured.
