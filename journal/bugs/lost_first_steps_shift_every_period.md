# lost_first_steps_shift_every_period

**Fixed. It gave means of the wrong steps.**

**Found by** a model, testing the archive.

**How it shows.** After a reboot had lost steps 0 and 1, periods of four began at 2, 6 and 10.

**Cause.** Only live and freed steps counted for the stream's first.

**Fix.** The first step of the record's loss counts too. If a salvage does not know where the stream began, that is 0, and `--period-start` says otherwise. See
[Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_lost_first_steps_shift_every_period.py`.
