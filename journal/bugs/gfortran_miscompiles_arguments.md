# gfortran_miscompiles_arguments

**Open.** **Found by** a model, testing the Fortran binding.

**How it showed.** A put stores other values, or puts them elsewhere, for three kinds of argument: a pointer to a section of a pointer to components, components that pass through `class(*)`, and an initialised array pointer.

**Cause.** The compiler. The program reads the same wrong values without Sluice.

**Why it stays.** [What arrives](../fortran-binding.md#three-arguments-that-cannot-be-mended) is what a right program passes for other values.

**What to do.** Copy such an argument to an array first.

**Test.** `test_gfortran_miscompiles_arguments`, which is expected to fail.

**Review.** Another model agrees. The values are wrong before the library is called.
