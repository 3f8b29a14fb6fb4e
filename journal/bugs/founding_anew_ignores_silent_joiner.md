# founding_anew_ignores_silent_joiner

**Found by** a model, checking its record of calls against the promises.

**How it showed.** With all founders' mounts late, consent in advance gave up every step while a node that had joined was still silent.

**Cause.** Empty nodes await only those that the cluster file lists.

**Fix.** None. The joiner's note would show it, but the same note is left by a killed job that had added a node. The next job would then wait for
ever, though `--accept-loss-after` exists for just that case.

**Test.** `test_founding_anew_ignores_silent_joiner`, which is expected to fail.

**Cost.** The files stay, but the steps are given up.
