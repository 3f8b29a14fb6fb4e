# dataarray_of_unnamed_axes

**Found by** a model, testing the Python package.

**How it showed.** `xarray.DataArray(variable)` raises `ValueError` if the array's axes have no names. Nothing is lost or misread.

**Cause.** xarray takes the `dims` of whatever it is given, and an empty tuple means no axes to it.

**What was tried.** With `dims` as `None`, or as the names that `to_xarray` makes up, xarray takes the variable. The first breaks programs that iterate over
`dims`, and the second silently changes what a program copies into a declaration of its own.

**Fix.** The first, since it fails loudly. A scalar's `dims` stays empty, and so does that of an `Array`, which now also takes `None`.

**Test.** `test_dataarray_of_unnamed_axes`.

**Cost.** A program that iterates over a variable's `dims` writes `variable.dims or ()`.
