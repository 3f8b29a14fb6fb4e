# thin_archive_frees_waiting_steps

**Fixed. It lost data.**

**Found by** a model, testing the archive.

**How it shows.** The model named no consumers, and a thinned archive started before the analysis. The steps between the archive's were freed unread.

**Cause.** The archive subscribed from the oldest step, which is a consent that only the user may give.

**Fix.** It refuses to begin a new group if its filters would leave out a waiting step, and names the `sluice subscribe` that consents. See [Which rows of an
archive stand](../archive-rows-that-stand.md).

The first version also refused an archive that was started just before its model, in 4 of 4 runs, since the model's first puts came while the program was loading.
So the stream's history now dates the steps, and only those from before the command count.

**The price.** A job script that starts such an archive together with a quick model should subscribe the group first.

**Tests.** `tests/bugs/readers/test_thin_archive_frees_waiting_steps.py`.
