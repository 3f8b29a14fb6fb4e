# lost_attempt_called_a_mistake

**Found by** the history check, in the rare run whose disasters last long enough to wipe every disk.

**How it showed.** After the cluster was founded anew, a script's `close --attempt 30` exited with 1: "is in attempt 0, not 30: each
stream counts its own rewinds". The script rewinds on `data_lost`, as the manual says, so it never finished.

**Cause.** The client took every attempt that the stream had not reached for the user's mistake. The cluster can also have lost
the rewinds that led there.

**Fix.** Before it refuses such an attempt, the client asks for the status. If the stream is in doubt and not yet rewound, or may
be lost whole, the answer is `data_lost`. I first meant to tell this from the era, but a cluster's first era is random.

**Test.** `test_lost_attempt_called_a_mistake`.

**Cost.** One survey, only for a command that fails anyway.
