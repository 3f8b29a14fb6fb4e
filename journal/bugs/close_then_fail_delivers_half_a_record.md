# close_then_fail_delivers_half_a_record

**Found by** a model that tested 0.6.0.

**How it showed.** Readers got that record, with holes.

**Cause.** A record was held back only if the close was seen to be part of a failure.

**Fix.** A last record that lacks what all earlier ones had waits until the program goes on, or exits with 0. See [short records](../netcdf-records.md#a-short-last-record-waits).

**Test.** [test_close_then_fail_delivers_half_a_record.py](../../tests/bugs/netcdf/test_close_then_fail_delivers_half_a_record.py).

**Cost.** A last record that is short on purpose is withheld, and reported, if its program then dies.
