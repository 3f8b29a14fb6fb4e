# text_coordinate_cannot_be_put

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** A Dataset's coordinate of texts was refused, with a hint about dates.

**Cause.** The check was older than text.

**Fix.** It refuses only dates and other objects.

**Tests.** `tests/bugs/datasets/test_text_coordinate_cannot_be_put.py`.
