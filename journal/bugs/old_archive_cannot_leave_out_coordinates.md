# old_archive_cannot_leave_out_coordinates

**Fixed.** **Found by** a model, by upgrading.

**How it showed.** No command could go on in a folder that 0.5.0 began with `--arrays`, if an axis's values moved.

**Cause.** Its recipe was read as one that takes coordinates, and any other was refused.

**Fix.** Such a folder takes either option.

**Tests.** `tests/bugs/datasets/test_old_archive_cannot_leave_out_coordinates.py`.
