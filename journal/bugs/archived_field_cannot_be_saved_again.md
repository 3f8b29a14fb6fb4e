# archived_field_cannot_be_saved_again

**Found by** a model, testing missing values.

**How it showed.** xarray opened an archived field that had a `_FillValue`, and refused to save it again because of
conflicting marks.

**Cause.** The archive gave every float array the fill value NaN, and moved its own mark into `missing_value`.

**Fix.** An array's own first mark becomes Zarr's fill value. See [the design](../stored-forms.md).

**Test.** `test_archived_field_cannot_be_saved_again`.

**Cost.** None. A field with two different marks of its own still has both, so xarray still asks which one to save.
