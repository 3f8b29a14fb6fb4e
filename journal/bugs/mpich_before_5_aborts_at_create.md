# mpich_before_5_aborts_at_create

**Fixed.**

**Found by** a model, running PnetCDF programs under MPICH 4.

**How it showed.** Every rank aborted in its first `ncmpi_create`.

**Cause.** The layer's copy of `MPI_UINT64_T` lacked the byte that gives its size. MPICH 5, with which it had been tried, ignores that byte.

**Fix.** The handles are together in `layer/mpich.h`, and a test compiles each against two releases' headers. CI runs a real PnetCDF under MPICH 4. PnetCDF's flags of a request and netCDF's `NC_COLLECTIVE` are in no header that CI has. The flags were read in the source of 1.12.3, 1.14.0 and 1.14.1.

**The price.** One more environment for `scripts/set-up.sh` to install.

**Test.** `test_mpich_before_5_aborts_at_create`, `test_mpich_4_writes_a_shared_file` and `test_mpichs_handles`.
