# returning_hosts_oust_cut_off_replacements

**Found by** a model, testing the fixes of recovery.

**How it showed.** Two replacements were cut off until they were declared dead, and the hosts that they had replaced booted. Those joined, steps
became `data_lost`, and the replacements exited when the network healed.

**Cause.** Once a holder was declared dead, any process could take its id.

**Fix.** The ledger remembers the last disk that each id had at another address. A process with that disk waits for as long as any step has a part on
the holder. A host from two replacements back is not known.

**Test.** `test_returning_hosts_oust_cut_off_replacements`.

**Cost.** None.
