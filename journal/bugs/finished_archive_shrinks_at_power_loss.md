# finished_archive_shrinks_at_power_loss

**Fixed. It hid saved rows.**

**Found by** a model, testing the archive.

**How it shows.** After a power cut, `zarr.open` showed only the first rows of a finished archive.

**Cause.** Each variable's description was overwritten without a sync.

**Fix.** They are synced at the end of the stream, at a misfit and by `prune`. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** A sync for each variable, once.

**Tests.** `tests/bugs/archive/test_finished_archive_shrinks_at_power_loss.py`.
