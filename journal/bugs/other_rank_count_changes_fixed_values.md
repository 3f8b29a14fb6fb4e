# other_rank_count_changes_fixed_values

**Found by** a model that tested 0.6.0.

**How it showed.** Its first record was refused, or its launch failed, for changes that it had not made.

**Cause.** The digest of the fixed values hashed each rank's block with its number, and that of the definitions had the number of ranks.

**Fix.** The first is a sum of one term for each element, and the second leaves that number out. A digest of 0.6.0 still counts if it matches.

**Test.** [test_other_rank_count_changes_fixed_values.py](../../tests/bugs/netcdf/test_other_rank_count_changes_fixed_values.py).

**Cost.** A few multiplications for each fixed element, once for each opening.
