# simultaneous_gets_each_hold_all_lists

**Found by** a model, testing at scale.

**How it showed.** 128 threads of one reader each got a slice of a step of 32 MiB, and the process grew by 1 GiB. With
20,480 producers one grew to 19 GB.

**Cause.** A client shared a cut only once it was finished. Each get that began before then read and held all tables.

**Fix.** The first get makes the cut, and the others wait for it. If it fails or is cancelled, the next takes over,
since its error may be its own. A cut with lost tables is shared only among gets of the same step.

**Test.** `test_simultaneous_gets_each_hold_all_lists`.

**Cost.** None.
