# reordered_repeat_freezes_every_node

**Found by** a model, testing release 0.6.0.

**How it showed.** Restarted ranks that added thousands of arrays in another order stopped all streams for many seconds.

**Cause.** A repeated series whose puts may differ in their outcomes is halved, down to single puts. Each part opened and sorted the whole held series.
That is quadratic within one entry of the log.

**Fix.** A batch keeps the held series that it last found open (`SeriesFinder`), and finds each part in it by bisection.

The first try kept only the opened series, and the test still failed. A profile showed the search that came before, in the tiling: boxes of different
lengths all meet there, so it too read every run of the series. A part that begins in the open series now skips that search. So does the check by
which an unfinished step leaves new puts out, which the found test did not reach.

**Test.** `test_reordered_repeat_freezes_every_node`, for a complete step and an unfinished one.

**Cost.** None. A put that is repeated alone still opens its series.
