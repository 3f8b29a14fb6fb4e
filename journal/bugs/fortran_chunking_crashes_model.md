# fortran_chunking_crashes_model

**Fixed.**

**Found by** a model, running WRF and CM1.

**How it showed.** A Fortran model died of SIGSEGV when it set or asked for a variable's chunks or cache.

**Cause.** Four entries of netCDF, which only its Fortran library calls, pass by the dispatch table. They take the file's state for HDF5's, and a diverted file had none.

**Fix.** A diverted file has its skeleton's state, so every such entry, today's or a later release's, works on the skeleton. Standing before the four would have missed the next one, and any call that does not go through the linker. A new test calls each entry that the Fortran and C++ libraries import with a file, beside a real file. It found that `nc_inq_path` gave another path than was typed. Reading netCDF's source showed that `nc__create_mp` and `nc__open_mp` passed the layer by. Both are mended.

**The price.** None.

**Test.** `test_fortran_chunking_crashes_model`, and `tests/netcdf/test_interfaces.py`.
