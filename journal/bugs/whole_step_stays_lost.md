# whole_step_stays_lost

**Found by** a model, running the test of [flash_moved_out_called_lost](flash_moved_out_called_lost.md) on a loaded machine.

**How it showed.** In 7 of 48 runs, a step whose spill files had all come back was read whole, but stayed `lost`, and kept the cluster from `protected`.

**Cause.** A node marks a step lost at its first proof, and shrinks its share only once it has tried every fragment. The mark was cleared only when a share grew
back, so a stop between the two left it for ever. The same gap had a second form. One node wrote its share off, and the other returned with its files before it had.
Then nothing made the first try again, since a proof held until a fragment moved.

**Fix.** A mark with nothing written off stands only while a holder of the step is dead, recovering, or says that it lacks something. The mark itself counts as
its witness's word that it does, since that report may come 250 ms later. And a proof holds only until the nodes next change.

Not taken:

- Shrinking the share by the one proven fragment, with the mark. The witness may be adopting another node's fragment, and have no share to shrink.
- Letting any node that is whole clear the mark. Those that are not would set it again, and `status` would flicker.

**Test.** `LostStepsTest.TheyAreWholeIfAllTurnsUpBeforeAnyIsWrittenOff`, `LostStepsTest.WhatOneNodeWroteOffIsRebuiltIfTheOtherReturnsBeforeItDoes`, and
`test_flash_moved_out_called_lost`.

**Cost.** After each change of the nodes, the missing fragments of lost steps are asked for once more.
