# join_calls_unused_numbers_lost

**Found by** a model, testing the fixes of archives.

**How it showed.** A model numbered its steps 0, 10 and 20, and restarted at 20 after a reboot. Its archive lacked nothing, but the joined dataset
gave `data_lost` for step 11. Release 0.6.0 told of no loss at all.

**Cause.** `CheckNoneLost` takes the numbers between the last row in a doubtful range and that range's end for lost.

**Fix.** The rewind had cut the row that proved those numbers unused. So the archive notes how far it had come when it first hears of a new era, and lowers that at each rewind. A join doubts no number below it. To trust any archive that has gone on past a loss would hide a step that it never saw.

**Test.** [test_join_calls_unused_numbers_lost.py](../../tests/bugs/datasets/test_join_calls_unused_numbers_lost.py), whose second test has such a step.

**Cost.** None.
