# k17_adios_open_discards_new_step

**Found by** a model, reproducing the known issues.

**How it showed.** A new writer without `FirstStep` started as the earlier run put a step. About once in 30 tries the put was acknowledged,
the writer was accepted, and the step was gone.

**Cause.** The plugin looked at the cluster's status, and then rewound.

**Fix.** `Client::NewAttemptIfRead` sends a rewind that the ledger itself refuses if it would discard a step. Fencing the old writers with
an empty rewind before the look would have needed no new command, but a writer that opens after the fence would still lose its step.

**Test.** `SparingRewind.IsRefusedOnlyIfItWouldDiscardAStep` in tests/unit/core, and `test_k17_adios_open_discards_new_step` in
tests/bugs/adios, which runs the race.

**Cost.** One more field in the rewind command.
