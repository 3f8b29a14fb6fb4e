# old_reboot_makes_archive_ignore_rewind

**Fixed. It kept discarded steps.**

**Found by** a model, testing the operator's tools.

**How it shows.** A stream had once been through a reboot. After an import and a rewind, the archive kept the discarded steps, even with `--replace`.

**Cause.** Any loss in the record made the archive take an imported stream for another run's, and a stream keeps that note for good.

**Fix.** The stream's image says whether an import began it, and the archive goes by that. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_old_reboot_makes_archive_ignore_rewind.py`.
