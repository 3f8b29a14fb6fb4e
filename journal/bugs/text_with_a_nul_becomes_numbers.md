# text_with_a_nul_becomes_numbers

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** A calendar "360_day" with a NUL and blanks silently became the standard one.

**Cause.** The layer kept such a text as bytes, and a calendar that was no text counted as none.

**Fix.** A text ends at its NUL if only blanks follow, or if it is one of CF's. Means by the calendar refuse a calendar that is no
text, also in a folder that 0.6.0 began so. Other archives of 0.6.0 go on.

**Tests.** `tests/bugs/datasets/test_text_with_a_nul_becomes_numbers.py`.
