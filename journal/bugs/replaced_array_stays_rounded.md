# replaced_array_stays_rounded

**Found by** a model, testing values and precision.

**How it showed.** A second `set_array` without `keep_bits` still rounded the array.

**Cause.** The replacement inherited `keep_bits` and `convertible`, which no document said.

**Fix.** It inherits neither.

**Test.** `test_replaced_array_stays_rounded`.

**Cost.** A program that relied on that must give them again.
