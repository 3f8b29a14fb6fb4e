# adios2_stand_in_crashes_exit

**Found by** a model, testing a fix for [dropped attributes](adios2_close_drops_attributes.md). No release had it.

**How it showed.** A model without MPI got SIGSEGV as it exited, if a stream with no output had over 8 KiB of attributes.

**Cause.** Their step was packed and put from an exit handler, after the thread's own storage had been freed.

**Fix.** That step was undone.

**Test.** `test_adios2_stand_in_crashes_exit`.

**Cost.** Those attributes are dropped again.
