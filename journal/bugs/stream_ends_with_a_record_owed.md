# stream_ends_with_a_record_owed

**Found by** a model that tested the new account of written values.

**How it showed.** Under `complete = next` a model synced its last record and was killed. Its restart wrote nothing, exited with 0 and ended the stream without it.

**Cause.** The close looked at the arrears only if the file had no record at all.

**Fix.** A launch fails while one of its files owes a record that was synced with all that the others have, unless a rewind has discarded it.

**Test.** [test_stream_ends_with_a_record_owed.py](../../tests/bugs/netcdf/test_stream_ends_with_a_record_owed.py).

**Cost.** A restart that ends before it reaches that record fails, and says how to give the record up.
