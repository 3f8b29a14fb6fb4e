# value_moves_onto_neighbouring_mark

**Found by** a model, reading the code.

**How it showed.** A float64 next to a mark was stored as another mark, and read as missing.

**Cause.** Narrowing stepped off the first mark by one float32, and did not look where it landed.

**Fix.** It steps on until the number is no mark.

**Test.** `test_value_moves_onto_neighbouring_mark`.

**Cost.** None.
