# one_odd_folder_discards_every_step

**Found by** a model, testing recovery.

**How it showed.** With consent in advance, one folder of another history made five nodes discard every step.

**Cause.** Such a folder stops a salvage by itself, and any accepted lack of disks was taken for the loss of everything.

**Fix.** With consent it counts as an empty folder, and the steps stay if the parity covers that.

**Test.** `test_one_odd_folder_discards_every_step`.

**Cost.** None.
