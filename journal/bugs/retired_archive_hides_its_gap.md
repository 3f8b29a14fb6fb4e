# retired_archive_hides_its_gap

**Fixed. It hid a loss.**

**Found by** a model, testing the archive.

**How it shows.** After `sluice retire`, the archive went on past a gap without a word.

**Cause.** Nothing compared the steps that came with those that the stream has had.

**Fix.** The archive names them, and goes on. It also notices a stray release, unless it has `--arrays` or its group cannot subscribe, since a gap in the log
then proves nothing. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_retired_archive_hides_its_gap.py`.
