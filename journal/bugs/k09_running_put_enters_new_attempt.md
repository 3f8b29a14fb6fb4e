# k09_running_put_enters_new_attempt

**Found by** a model, testing the known issues.

**How it showed.** An old `sluice put` and a `sluice rewind` both waited for crashed nodes. The put often came second, and a step mixed two
attempts.

**Cause.** The command took whichever attempt was current when it reached the cluster.

**Fix.** As for [an old script](k09_old_script_enters_new_attempt.md): a command that names no attempt is of attempt 0. Comparing the call's
age with the rewind's would have needed a clock in the ledger, and would not have covered the old script's next put.

**Test.** `Steps.OnceAStreamIsRewoundOnlyCommandsOfItsAttemptWriteToIt`.

**Cost.** See there.
