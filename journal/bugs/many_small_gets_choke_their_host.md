# many_small_gets_choke_their_host

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** With no fault, 256 readers on one host fetched 600 MiB for a step of 25 MiB, and did not finish.

**Cause.** A get under 128 KiB did not queue for the host's budget, however many requests it made. The overflow made nodes seem silent, and each thin
read became a rebuild of whole fragments.

**Fix.** A get counts at least 8 KiB for each put that it reads from. A read whose node is in good standing again when its rebuild is due first asks
that node once more.

**Test.** `test_many_small_gets_choke_their_host`.

**Cost.** A small get from 16 puts or more now queues.
