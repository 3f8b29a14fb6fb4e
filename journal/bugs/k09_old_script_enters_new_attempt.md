# k09_old_script_enters_new_attempt

**Found by** a model, testing the known issues.

**How it showed.** A producer's script outlived a rewind and ran its next `put`. A reader got `OLD0new1`, and the new model's put got
`conflict`.

**Cause.** Each command is a new writer, and an old script makes the same calls as a new one.

**Fix.** `rewind` prints the new attempt. `declare`, `put`, `close` and `abort` name theirs with `--attempt` or `$SLUICE_ATTEMPT`, and send
that attempt's epoch, which the ledger already checks. A number that is too high is refused too, or the script would become current at the
next rewind.

**Test.** `Steps.OnceAStreamIsRewoundOnlyCommandsOfItsAttemptWriteToIt`.

**Cost.** Scripts that write to a rewound stream must pass the number on.
