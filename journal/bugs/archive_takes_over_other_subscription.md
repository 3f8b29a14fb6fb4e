# archive_takes_over_other_subscription

**Fixed. It lost data.**

**Found by** a model, testing the archive.

**How it shows.** `--group maps` named an analysis of four ranks. The archive made it one rank, and released all its steps.

**Cause.** The archive subscribed with its own terms, whatever the group had.

**Fix.** It refuses a subscription with workers, several ranks, `max_lag`, or other filters, and one that has read steps before this folder began. A plain
subscription of one rank that has read nothing looks just like one that was made for the archive, and is accepted. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** A group that was subscribed with a rank for each part needs `--take-over` once.

**Tests.** `tests/bugs/archive/test_archive_takes_over_other_subscription.py`.
