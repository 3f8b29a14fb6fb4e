# lone_part_passes_unsaved_subscription

**Fixed. It hid a loss.**

**Found by** a model, testing export.

**How it shows.** Part 0 was lost, and another part exited with 0 although the folder lacked a new subscription.

**Cause.** The part compared only the steps and the end, excused a new stream without steps, and compared nothing if a step had been freed meanwhile.

**Fix.** It compares the whole record of every stream before it succeeds.

**The price.** None.

**Tests.** `tests/bugs/backup/test_lone_part_passes_unsaved_subscription.py`.
