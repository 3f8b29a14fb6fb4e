# cut_off_script_writes_to_new_attempt

**Found by** a model, testing recovery.

**How it showed.** A script from the side of voters that had been given up put its step into the survivors' new attempt, and readers got it
with no warning.

**Cause.** A salvage makes eras, indices and generations leap, but kept the count of attempts. A script has only that number.

**Fix.** The first rewind after a salvage that the disks do not vouch for leaps by 10,000 to 20,000. See [attempts
leap](../attempts-leap.md).

**Test.** tests/bugs/nodes/test_cut_off_script_writes_to_new_attempt.py.

**Cost.** After such a loss an attempt's number no longer counts the rewinds.
