# second_archive_misses_freed_steps

**Fixed. It hid a loss.**

**Found by** a model, testing the archive.

**How it shows.** A second archive began after the first had freed the stream. It was empty, said nothing and exited with 0.

**Cause.** Nothing compared the steps that came with those that the stream has had.

**Fix.** The archive names the steps that it has missed, and exits with 1 if its folder is empty at the end. A late start that got some steps still succeeded,
until [late_archive_succeeds](late_archive_succeeds.md). See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** A job whose own folder gets no step of a used stream now fails.

**Tests.** `tests/bugs/archive/test_second_archive_misses_freed_steps.py`.
