# black_holed_host_stalls_puts

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** Puts failed at their timeout if the path to a host with two nodes dropped large packets.

**Cause.** A small ping cleared each suspect while its neighbour was being tried, so the fragment went back and forth.

**Fix.** A suspect is probed with a padded ping, as a failed card already was.

**Test.** `test_black_holed_host_stalls_puts`.

**Cost.** A probe has 9 KiB.
