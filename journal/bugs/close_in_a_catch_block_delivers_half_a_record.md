# close_in_a_catch_block_delivers_half_a_record

**Found by** a model that tested 0.6.0.

**How it showed.** Readers got the record, with fill values.

**Cause.** `std::uncaught_exceptions` is 0 inside a handler.

**Fix.** The record waits because it is short. For a first record, the layer also asks whether an exception is being handled. See [short records](../netcdf-records.md#a-short-last-record-waits).

**Test.** [test_close_in_a_catch_block_delivers_half_a_record.py](../../tests/bugs/netcdf/test_close_in_a_catch_block_delivers_half_a_record.py).

**Cost.** That of a short last record.
