# unsigned_shorts_lose_a_middle_value

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** 32769 was missing in an archive of shorts with `_Unsigned`.

**Cause.** The layer declared the signed type's default fill as a mark.

**Fix.** It declares none, as for bytes. A folder of 0.6.0 takes such steps, and keeps its mark.

**Tests.** `tests/bugs/datasets/test_unsigned_shorts_lose_a_middle_value.py`.
