# python_handler_delivers_half_a_record

**Found by** a model that tested 0.6.0.

**How it showed.** Readers and the archive got a step with a variable of fill values.

**Cause.** Python runs both outside the frames that the layer looked for.

**Fix.** The record waits because it is short, whoever closes it. For a first record, the layer also looks for a handler among Python's own frames, and for its shutdown. See [short records](../netcdf-records.md#a-short-last-record-waits).

**Test.** [test_python_handler_delivers_half_a_record.py](../../tests/bugs/netcdf/test_python_handler_delivers_half_a_record.py).

**Cost.** That of a short last record.
