# dtype_attribute_turns_mean_into_true

**Found by** a model, following up leads.

**How it showed.** A mask had the attribute `dtype = "bool"`, as xarray writes it. Its mean of 0.25 read as true.

**Cause.** The mean kept attributes that describe the type that it no longer has.

**Fix.** A mean drops `dtype`, and CF's `flag_values`, `flag_masks` and `flag_meanings`.

**Test.** `test_dtype_attribute_turns_mean_into_true`.

**Cost.** None.
