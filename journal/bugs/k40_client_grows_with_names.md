# k40_client_grows_with_names

**Found by** a model, testing the stated limits.

**How it showed.** A client's heap grew by about 100 bytes and the name for each stream that it had met.

**Cause.** It keeps each stream's last epoch, to tell a cluster that has lost its disks that the stream was there.

**Fix.** It keeps the last 1,024 exactly, and puts older ones in a Bloom filter of 1 MiB for their era. So no old stream ever passes for new. Dropping old names would make their loss silent, and
one era for all names would call every new stream lost. No exact answer fits in bounded memory.

**Test.** `test_k40_client_grows_with_names`, and `MetStreams`.

**Cost.** After a loss of the whole ledger, a new name may get a false `data_lost`: one in 50 million once the client has met 100,000 streams, and one in 50 after a million. A
client still keeps a record for each reader that went without confirming its news.
