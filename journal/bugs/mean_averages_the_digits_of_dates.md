# mean_averages_the_digits_of_dates

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** The mean of four times in `day as %Y%m%d.%f` across a new year was the 48th day of month 34.

**Cause.** The digits were averaged as numbers.

**Fix.** `DateDigits` turns them into days or months of their calendar, and the mean back into digits. Other forms are refused.

**An open period of 0.6.0.** Its sums are of digits. Their mean is decoded, which is exact within one month, and otherwise gives a
missing or a wrong time for that one row.

**Tests.** `tests/bugs/datasets/test_mean_averages_the_digits_of_dates.py`.
