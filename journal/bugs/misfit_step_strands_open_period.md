# misfit_step_strands_open_period

**Fixed. It hid released steps.**

**Found by** a model, testing the archive.

**How it shows.** After a misfit in the middle of a period, that period's earlier steps were in no folder's rows.

**Cause.** The short row was written only at the end of the stream.

**Fix.** It is also written at a misfit, and by `prune`. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_misfit_step_strands_open_period.py`.
