# tools_miss_a_time_of_one_place

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** `cdo monmean` of an archive's folder merged all months, if each file had a fixed `time = 1`.

**Cause.** Only the converter knew to let the rows stand for that axis.

**Fix.** Views and the converter share [one layout](../the-models-own-file.md).

**Tests.** `tests/bugs/datasets/test_tools_miss_a_time_of_one_place.py`.
