# page_cache_hides_rotten_ledger_copy

**Found by** a model, reading [the fix for damaged copies](damaged_ledger_copy_stays_protected.md).

**How it showed.** Bytes of the ledger's copy were changed on a loop device, beneath the file system. The node had not replaced the copy after 90 s.

**Cause.** It read the copy back through the page cache, and those very reads kept the pages there.

**Fix.** A buffered folder drops a file's cached pages before it reads.

**Test.** `test_page_cache_hides_rotten_ledger_copy`. Its first version damaged the device once, and failed with the fix too: the next append wrote
the cached block over the damage.

**Cost.** Each node reads at most 256 KiB of each of two files from its disk every 5 s, and whatever the kernel reads ahead.
