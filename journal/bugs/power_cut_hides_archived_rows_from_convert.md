# power_cut_hides_archived_rows_from_convert

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** After a power cut, `convert` and xarray's engine showed one of nine released rows.

**Cause.** They took the count from `step/.zarray`, which is overwritten without a sync.

**Fix.** They take it from `.zmetadata`, which is written last and synced before any release. [The
reasons](../whole-rows-and-joins.md) have a page.

**Tests.** `tests/bugs/datasets/test_power_cut_hides_archived_rows_from_convert.py`.
