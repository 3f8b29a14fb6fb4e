# attempt_is_given_out_twice

**Found by** a model, testing recovery.

**How it showed.** After `recover --gone`, a rewind printed an attempt that the lost voters had printed, so the old script could write to
the new attempt.

**Cause.** A salvage makes eras, indices and generations leap, but kept the count of attempts. A script has only that number.

**Fix.** The first rewind after a salvage that the disks do not vouch for leaps by 10,000 to 20,000. See [attempts
leap](../attempts-leap.md).

**Test.** tests/bugs/nodes/test_attempt_is_given_out_twice.py.

**Cost.** After such a loss an attempt's number no longer counts the rewinds.
