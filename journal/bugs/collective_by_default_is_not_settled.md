# collective_by_default_is_not_settled

**Found by** a model that tested 0.6.0.

**How it showed.** Ranks counted different numbers of records, and step 0 got record 2's values, with exit code 0.

**Cause.** The layer knew only the variables that the program had named in `nc_var_par_access`.

**Fix.** `Collectives` follows netCDF's own rules: a filter makes a variable collective, and a classic file has one mode for all. `nc_put_varm` settles once, at its end.

**Test.** [test_collective_by_default_is_not_settled.py](../../tests/bugs/netcdf/test_collective_by_default_is_not_settled.py).

**Cost.** Such puts now cost the reductions that the others did.
