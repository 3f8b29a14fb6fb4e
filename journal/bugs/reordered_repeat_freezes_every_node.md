# reordered_repeat_freezes_every_node

**Found by** a model, testing release 0.6.0.

**How it showed.** Restarted ranks that add thousands of arrays in another order stop all streams for many seconds.

**Cause.** `BatchJudge::TakeSeries` in src/core/rules/batch_rules.cpp halves a series down to single puts, and for each part `FindInSeries`
(src/core/steps/series.cpp) opens and sorts the whole held series. That is quadratic within one entry of the log, if the arrays' boxes differ.

**Fix.** **Open.** The rule that its finder proposes: judge a repeated series in one pass over it and the held ones, or bound the work of an entry.
Nothing was tried.

**Test.** `test_reordered_repeat_freezes_every_node`, which is expected to fail.

**Cost.** None.
