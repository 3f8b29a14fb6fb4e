# mask_ignored_in_put_and_read

**Found by** a model, trying other projects' reported bugs.

**How it showed.** A put of a masked dask array or a netCDF4 variable stored the values under the mask. A read into a masked array left the
old mask over the new values.

**Cause.** The test for a mask looked at the caller's object, and `asarray` then dropped the mask of what that gave. Targets were not
tested.

**Fix.** Dask's collections are computed, other objects converted with `asanyarray`, and the result is refused if anything in it is masked.
netCDF4 always gives a masked array, so refusing the type would have refused right programs. A target that hides any element is refused.

**Test.** `test_mask_ignored_in_put_and_read`.

**Cost.** To keep a mask over what is read, read into the array's `.data`.
