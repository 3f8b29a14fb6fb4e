# renamed_coordinate_leaves_its_field

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** A field whose coordinate was called `step` got the steps' numbers for its lead times.

**Cause.** The array became `step_`, and the attribute that named it stayed.

**Fix.** The store and datasets rename such references too. In netCDF the model keeps the name, and Sluice's numbers give way.

**Tests.** `tests/bugs/datasets/test_renamed_coordinate_leaves_its_field.py`.
