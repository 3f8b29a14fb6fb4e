# convert_keeps_file_with_frozen_coordinate

**Fixed.** **Found by** a model, by following the manual.

**How it showed.** A float's latitude had no time axis in the first monthly file, so `ncrcat` gave that position for the whole
run.

**Cause.** The converter took one row as proof that a coordinate was constant, and the file's stamp did not cover that decision.

**Fix.** What had records keeps them. For other steps the decision is over all the archive's rows, and the stamp is a hash of the
definitions that would be written.

**Tests.** `tests/bugs/datasets/test_convert_keeps_file_with_frozen_coordinate.py`, and `test_changing_rows.py` beside it.
