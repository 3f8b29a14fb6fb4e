# unnoted_founder_awaits_given_up_mount

**Found by** a test of recovery that failed now and then, on a slow disk.

**How it showed.** After an accepted loss, one node went on asking for its mount or `--discard`, and the cluster stayed unprotected. Nothing was lost.

**Cause.** A node gives up its absent device when the founding that it last served has been succeeded. This one lost its power before it had noted any
founding.

**Fix.** A node notes the founding with its first copy of the ledger, so one that has noted none has next to nothing on its device. It now gives the device up too,
once it joins a cluster that has accepted one.

**Test.** `test_unnoted_founder_awaits_given_up_mount`.

**Cost.** A newcomer to such a cluster that loses its power within its first second, and whose mount is then late, starts beneath the mount, as at a
first start.
