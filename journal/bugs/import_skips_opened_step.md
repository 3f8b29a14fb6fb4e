# An import skips a step that a monitor had opened

This bug is fixed. Its test is in `tests/bugs/export/test_imported_subscribers.py`. Random series of calls found it.

A group with `max_lag=1` opens step 0 and stops, and step 1 completes. The first cluster still gives it both, since an opened step is never skipped. After an export and an import, step 0 is skipped and freed. The group is told so, and the export still has the step.

An export records releases, but not opens. So `AddReleases` counts a step as begun only if some rank had released it.

An export now has `deliveries` for each group of a step, and the import counts such a step as begun. Workers need the same number.
