# k17_adios_drops_differing_values

**Found by** a model, reproducing the known issues.

**How it showed.** Two ranks put different values over the whole of one array. Both succeeded, and readers got rank 0's, though any smaller
overlap is refused.

**Cause.** The other ranks' blocks were dropped without a comparison.

**Fix.** If several ranks put an array whole, they compare digests, and all refuse the step if those differ. The padding of x86's `long
double` is cleared first. Global values may still differ: BP5 accepts that, and also gives the lowest rank's.

**Test.** `test_k17_adios_drops_differing_values`, in tests/bugs/adios.

**Cost.** A hash of such an array on each rank, and one more reduction in such a step.
