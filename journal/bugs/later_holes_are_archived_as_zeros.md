# later_holes_are_archived_as_zeros

**Found by** a model, testing the archive.

**How it showed.** An integer array with a fill value of 0, or a `bool` array, was whole in its first step and had holes
later. The mean of 10 and a hole was 5, the minimum 0, and the exit code 0.

**Cause.** The check that a step fits let holes pass if the array declared any fill value. But the store ignores a fill
value that is zero or `bool`, so nothing marked them.

**Fix.** The archive asks its own storage whether the array has a mark, and gives it one when the first hole comes. See
[Marks for integers](../marks-for-integers.md).

**Test.** `test_later_holes_are_archived_as_zeros`, and `test_missing_integers_are_masked_whenever_they_come`, which
compares every integer type with NumPy.

**Cost.** One pass over the array's archived rows, once.
