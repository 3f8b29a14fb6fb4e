# A step that was still being filled left memory

**Found by:** a model, reading the code, and reproduced by another.

**How it showed:** A live rank paused past the fill timeout. Its step was evicted before any complete one, and went on filling from flash.

**Cause:** An incomplete step was treated as one that nobody would finish.

**Fix:** Only a complete step that nobody has open is copied to flash or evicted. One that an earlier release evicted is completed as before.

**Test:** `scale_late_producer.txt` among the scenarios, `Spill.KeepsADeadProducersStepInMemoryWhileNewerOnesLeave`, and the eviction rule in the
simulator and the history check.

**Cost:** While one rank is late, every step that the others write is unfinished too. So they now get only as far ahead as memory holds, where they
used to go on through flash after each fill timeout. A dead producer's step holds its memory until it is completed, given up or aborted.
