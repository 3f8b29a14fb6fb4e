# adios2_late_mark_is_rounded

**Found by** a model, reading the manual, which admitted it.

**How it showed.** With `KeepBits=3`, a step held -1024 where -999 was put, because `_FillValue` was defined only in a later step. `Float32` did the same to -999.9.

**Cause.** Rounding spares only the marks that the step declares.

**Fix.** The `EndStep` that brings the attribute throws on every rank. It does so only if rounding changed that number, and the result lies within the earlier steps' minimum and maximum. A program that defines the attribute along with its first missing value was right before, and still runs. With `StatsLevel=0` there is no range, so only the first condition counts. A mark that merely changes its value is no error, since each step then has its own.

**Test.** `test_adios2_late_mark_is_rounded` and the one after it.

**Cost.** One more collective call in each step, with either parameter. The earlier steps stay as they are. A restarted program does not know its predecessor's ranges.
