# adios_restart_unnoticed

**Found by** a model, testing the connectors.

**How it showed.** The analysis read steps 0 to 3 and closed, and the model restarted from step 2. The analysis's next run got steps 2 to 5
with no word that its results for 2 and 3 were of a discarded attempt.

**Cause.** Every run of a writer begins with a rewind, so the reader passed over all rewinds until it had read a step, and over none
afterwards. The second half is [adios_append_kills_reader](adios_append_kills_reader.md).

**Fix.** One rule, in `StepFinder`: a rewind is an error if it discarded a step that the group had reached, unless it is to step 0 and this
program has read nothing. A program that has read no step does not know how far its group came. The ledger does, but tells a running reader
of every rewind, so the plugin asks again as a new reader. It confirms before it throws, since an ADIOS2 program has no call for that.

**Test.** `test_adios_restart_unnoticed`, in tests/bugs/adios.

**Cost.** A reader that a scheduler restarts by itself is told once, by the exception, and then goes on. A model that always starts at one
`FirstStep` above 0 costs its reader one exception for each rerun. If several rewinds are owed, each may be reported, also a harmless one.
