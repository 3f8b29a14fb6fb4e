# adios_append_rewinds_forgotten_step

**Found by** a model, reading the fix of [adios_append_in_turns](adios_append_in_turns.md).

**How it showed.** One rank failed to put step 1, and another put a step 1, which was read. The stream went dormant. The first rank's `Append` then rewound to step 1, and readers were told to discard a good step.

**Cause.** A step whose declaration the ledger had forgotten was taken for the torn one.

**Fix.** It still is if the whole job tore it, or if it was discarded. Otherwise `Append` throws once, and then goes on after it. Going on in silence could deliver the ranks' own step twice.

**Test.** `test_adios_append_rewinds_forgotten_step`.

**Cost.** That exception, also where the step was the ranks' own.
