# nco_gives_nan_for_masked_means

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** `ncwa` gave NaN for any archived mean with land.

**Cause.** A mean's mark was NaN, and NCO finds marks by comparing.

**Fix.** In netCDF a statistic has the model's mark if that is 1e19 or more, and otherwise netCDF's default. A small mark such as
-999 is not kept, since a sum or a mean may equal it. The store keeps NaN.

**Cost.** One more pass over each chunk of a mean.

**Tests.** `tests/bugs/datasets/test_nco_gives_nan_for_masked_means.py`.
