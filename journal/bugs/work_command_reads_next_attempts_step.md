# work_command_reads_next_attempts_step

**Found by** a model, reading the manual against the code.

**How it showed.** A stream was rewound while the command of `sluice work` ran. Its `sluice get --observe` fetched the new attempt's step of that number, and the result bore the old attempt's name.

**Cause.** An observer follows a rewind, and the command is a new observer.

**Fix.** `get --observe` and `stats` fail with `rewound` if they open the cluster, stream and step that `work` has named, and its attempt is not `$SLUICE_STEP_ATTEMPT`. Other steps are read as before.

**Cost.** None. A program that opens its own observer must still compare the attempts, since the library reads no such variable.

**Test.** `test_work_command_reads_next_attempts_step`.
