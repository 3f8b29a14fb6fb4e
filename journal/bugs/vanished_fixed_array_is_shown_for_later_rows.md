# vanished_fixed_array_is_shown_for_later_rows

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** Rows of a later leg showed a fixed `co2` that none of their steps had.

**Cause.** The log noted only record arrays as lacking.

**Fix.** It notes fixed ones too, and a range of rows leaves out one that none had. A coordinate stays, since a model may declare
its grid only at first.

**Tests.** `tests/bugs/datasets/test_vanished_fixed_array_is_shown_for_later_rows.py`.
