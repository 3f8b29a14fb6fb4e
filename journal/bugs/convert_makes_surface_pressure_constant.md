# convert_makes_surface_pressure_constant

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** `ncrcat` of two converted months gave January's `PS(ncol)` to both.

**Cause.** A formula's term counted as a field only if it had two axes, and one row passed for constant.

**Fix.** What had records keeps them. In other steps a term is a field if it has an axis that its levels lack, and so is a cell's
volume.

**Tests.** `tests/bugs/datasets/test_convert_makes_surface_pressure_constant.py`.
