# higher_rank_beats_later_write

**Found by** a model that tested 0.6.0.

**How it showed.** A first guess of rank 1 stood, though rank 0 had overwritten it after a barrier, with exit code 0.

**Cause.** The writes since the last exchange were applied in the order of the ranks, and the end of independent mode was no exchange.

**Fix.** It is one now. Within one, independent writes are ordered by their host's clock. Different values from different hosts are refused. See [shared files](../netcdf-records.md#ranks-agree-where-the-real-library-does).

**Test.** [test_higher_rank_beats_later_write.py](../../tests/bugs/netcdf/test_higher_rank_beats_later_write.py).

**Cost.** A program that orders such writes on several hosts by a barrier alone is refused, and told which call to add.
