# One list of marks, and a record of how an array is stored

Five places each worked out which numbers mean "missing": statistics, Python, exports, archives and sums. They disagreed
on -0.0, on marks beyond float32, on `_Unsigned` and on complex numbers, and each disagreement was a bug.
`packing::StoredMarks` now answers for all of them.

That changes the type and the fill value that some arrays have in Zarr. Releases up to 0.4.0 recorded neither, and
derived both at every read. With new rules, an import would have read an old export's int32 chunks as int16.

| Option | Verdict |
|---|---|
| Keep the old rule, and mend only attributes | It cannot give back a sign that widening has dropped |
| Read the type from `.zarray` | That file has no checksum, and an array whose data equals its mark has none |
| Record the rule's edition | Every edition would stay in the code for good |
| Record the type and the fill value | Chosen. One old rule of three lines stays, for folders without the record |

Only the last was built. `test_folders_of_0_4_0_keep_their_meaning` makes folders with the old release, and imports and
extends them with the new one.

## The test of drawn fields

`tests/bugs/marks/drawn_fields.py` draws what each element means, and derives the bytes and attributes from that. So its
oracle decodes nothing. Each seed has 150 fields, which are read live, after an import, from an export and from three
archives, the stores with both xarray 2023.1 and a current one. CI runs one seed.

Its first eight seeds found [two bugs](bugs/bfloat16_marks_read_as_data.md) that the tests of single cases had missed.
They also found a fault of the current xarray, which shows without Sluice: if a float array's fill value is NaN, it
applies `scale_factor` and `add_offset` in the array's own type. So 1/64 + 256 is 256 in float16. Such an array is
[now stored as float32](bugs/xarray_rounds_scaled_halves.md).

## What is left as it is

- netCDF's default fill value is data unless it is declared, as in xarray. It is about 1e37, so a mean that takes it in
  cannot pass for a measurement. For integers it is an ordinary number such as 255, which it would be wrong to mask.
- The mean of 1.7e308 and 1.7e308 is infinite, as in NumPy.
- If a model has both `t` and `t_max`, the declared name wins, and the maximum of `t` is `t_max_`. Each variable's
  `cell_methods` says what it is.
