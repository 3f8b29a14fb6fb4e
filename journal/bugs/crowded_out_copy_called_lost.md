# crowded_out_copy_called_lost

Also `two_absent_devices_lose_steps`, where a node whose device had been away adopted another fragment of the stripe before it took
its own back.

**Found by** a model, testing the second round of fixes for flash.

**How it showed.** On four hosts of two nodes with flash full, one node was off and another lost its disk, and both were repaired
around in memory. After a reboot of all, steps were lost though the first node's flash was whole.

**Cause.** The second repair had put a fragment on that node's host. So the node could not take its own back, and said that it had
no more.

**Fix.** A node with such a copy keeps the loss in doubt. Once another node has proof that the step cannot do without it, it is
taken back whatever shares its host. Going by nodes that recover or lack something would do that after a mere restart too, and
cost protection for nothing.

**Test.** `test_crowded_out_copy_called_lost`.

**Cost.** A field in the ledger. The step is not protected until one of the two fragments has found flash elsewhere.
