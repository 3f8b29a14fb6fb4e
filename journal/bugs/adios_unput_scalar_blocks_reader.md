# adios_unput_scalar_blocks_reader

**Found by** a model, testing the clients.

**How it showed.** A native writer declared a scalar with no fill value, and put it only in some steps. Every run of an ADIOS2 reader threw
in `BeginStep`, though it never asked for that scalar.

**Cause.** `BeginStep` reads all global values in one get, which fails on a hole.

**Fix.** After such a failure, scalars that nobody put are left out of the step. A get of an array that meets a hole without a fill value
zeroes the holes and reads the rest.

**Test.** `test_adios_unput_scalar_blocks_reader`, in tests/bugs/adios.

**Cost.** A step with such holes takes a look-up for each scalar, or for each array that is read.
