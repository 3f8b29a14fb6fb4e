# read_into_repeated_memory

**Found by** a model, reading the code.

**How it showed.** A read into memory with a stride of 0, such as an expanded tensor, succeeded and showed the last row
in every row.

**Cause.** Only read-only memory was refused, which covers what NumPy broadcasts.

**Fix.** Python refuses such a stride.

**Test.** `test_read_into_repeated_memory`.

**Cost.** None.
