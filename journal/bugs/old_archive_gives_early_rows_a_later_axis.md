# old_archive_gives_early_rows_a_later_axis

**Fixed.** **Found by** a model, by upgrading.

**How it showed.** Rows of 0.5.0 were labelled with the depths of the first step after the upgrade.

**Cause.** The coordinate was stored once, for all rows.

**Fix.** One that comes late to such a folder is stored with the rows, and is missing in the earlier ones.

**Tests.** `tests/bugs/datasets/test_old_archive_gives_early_rows_a_later_axis.py`.
