# checkpoint_on_untaken_step_loses_period

**Fixed. It lost data.** It was also reported as `archive_with_every_misses_checkpoints`.

**Found by** a model, testing the archive.

**How it shows.** With `--every 2`, and a checkpoint announced in step 11, a rewind to 12 dropped steps 0 to 10 from the mean.

**Cause.** The archive saw only steps that said 0, and concluded that the model could restart after none of them.

**Fix.** A step's "no checkpoint" counts only if the stream used no number before the next archived step. The log notes that on the next step. Otherwise its
sums are kept as if nothing were announced. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** A thinned archive gains nothing from announcements. It keeps the sums of two periods, or 48 steps, so an older checkpoint needs
`--restart-points`.

**Tests.** `tests/bugs/archive/test_checkpoint_on_untaken_step_loses_period.py` and `tests/bugs/archive/test_archive_with_every_misses_checkpoints.py`.
