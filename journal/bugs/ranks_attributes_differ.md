# ranks_attributes_differ

**Found by** a model that tested 0.6.0, as a lead.

**How it showed.** Ranks of PnetCDF that gave an attribute their own clock failed the launch. PnetCDF writes rank 0's.

**Cause.** Each rank declared the step with its own attributes.

**Fix.** The ranks compare a hash before a record leaves, and take rank 0's if it differs.

**Test.** `test_the_attributes_of_rank_0_stand`.

**Cost.** One reduction for each record.
