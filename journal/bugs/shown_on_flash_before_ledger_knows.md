# shown_on_flash_before_ledger_knows

**Found by** a model, testing slow state folders.

**How it showed.** The nodes' own folders hung while flash worked. `status` showed steps wholly on flash, and a reboot dropped them all.

**Cause.** A salvage keeps a step only if its copy knows that the step was sent to flash. Eviction waited for that, and the status did not.

**Fix.** A step's copies count as bytes on flash only once that entry is on disk.

**Test.** `DisksTest.AStepShowsAsOnFlashOnlyOnceTheDisksKnowThat`.

**Cost.** The figure lags by one sync.
