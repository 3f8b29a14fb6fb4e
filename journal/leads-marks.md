# Leads of missing values, rounding and attributes

What became of each suspicion that had no test. "By reading" means that nothing was run.

| Lead | Outcome | Evidence |
|---|---|---|
| A late `int64` array gets a mark, and xarray rounds it | Fixed | [late_int64_array_is_rounded_in_archive](bugs/late_int64_array_is_rounded_in_archive.md) |
| xarray rounds an exported `int64` array that has holes | [Fixed](what-xarray-misreads.md) in 0.6.0 | `test_large_integers_beside_holes_in_export` |
| `KeepBits` rounds the mark of `t::_FillValue` | Fixed | `test_keep_bits_rounds_marks_of_other_separator.py` |
| It rounds a mark in steps before its attribute is defined | True, and a limit, since nothing has yet said which value is a mark | With 8 bits, 1e20 read as 1.00016e20 in the step before, and as 1e20 from the attribute's step on, also if that came after the `Put`. The manual says so |
| Means ignore `valid_range` | Fixed | [mean_counts_values_outside_valid_range](bugs/mean_counts_values_outside_valid_range.md) |
| Means ignore the marks of complex arrays | Fixed | [complex_marks_enter_the_mean](bugs/complex_marks_enter_the_mean.md) |
| Means take in netCDF's default fill value | True, as in xarray | `test_unmarked_extremes_are_averaged_as_numpy_does`, and [the reasons](stored-forms.md#what-is-left-as-it-is) |
| The mean of 1.7e308 and 1.7e308 is infinite | True, as in NumPy | The same |
| A model's own `t_max` passes for the maximum of `t` | Ruled out: `cell_methods` tells them apart | The same |
| `_Unsigned = "false"` gives wrong means | Fixed | [signed_bytes_get_unsigned_mean](bugs/signed_bytes_get_unsigned_mean.md) |
| An `_Unsigned` array with a second fill value is unmasked | Fixed | `test_export_unmasks_unsigned_fill` |
| Statistics know only 16 missing values | Fixed | [statistics_count_late_missing_values](bugs/statistics_count_late_missing_values.md) |
| A put moves a value onto a neighbouring mark | Fixed | [value_moves_onto_neighbouring_mark](bugs/value_moves_onto_neighbouring_mark.md) |
| ADIOS2's `Max` is 65504 for a mark of 1e20 | Fixed | [adios2_max_is_narrowed_mark](bugs/adios2_max_is_narrowed_mark.md) |
| A step of only holes never turns durable | Fixed | [step_without_bytes_is_never_durable](bugs/step_without_bytes_is_never_durable.md) |
| An exported `bool` array with holes shows true as 255 | Reproduced, and kept, since an import must return the bytes that were put | The bytes 255, 0 and 1 and a hole read as 255, 0, 1 and NaN. The manual says so |
| xarray reads a missing time as the epoch, in a calendar that needs cftime | Fixed for `to_xarray`. Open where xarray opens a store itself | [xarray_opens_missing_time_as_epoch](bugs/xarray_opens_missing_time_as_epoch.md) |
| A put waits for the ledger, and `status` does not show it | Ruled out | With a put held back by a full ledger, `status` said so, and named the stream and its steps |
| A float64 array that is read as float32 moves twice the bytes that it returns | True by reading | The client converts. No value is wrong |
| Real PyTorch tensors, and ARM | PyTorch passes. ARM was not tried, for want of a machine | `python.tensors` and the bugs' tests that import `torch` run with PyTorch 2.13 |
| A Clang build traps in a put | Fixed | [clang_kernel_traps_in_put](bugs/clang_kernel_traps_in_put.md) |

## Review of the limits

Another model judged each argument, by reading.

| Limit | Verdict |
|---|---|
| xarray rounds large integers beside holes | It holds. Its masks need floats, whatever the metadata. The files are exact, and the export says how to read them |
