# new_step_overtakes_news_of_rewind

**Found by** a model, testing writers.

**How it showed.** A reader had one open waiting for a later step, and read with `Next` meanwhile. After a rewind it got and released the new step, and only then found `rewound` in the other call. It dropped that step's result for good.

**Cause.** The news went to the oldest call, and the others went on at once. That is right only if results are taken in the order of their calls.

**Fix.** The reader keeps the news until the program waits for one of its opens, and that one gets it. No other opens a step before the result has been taken. Ending every open with the news would have told it twice, and the second time would have cost the same results.

**Cost.** `Done` may turn false again for an open that was not the one to be told. Programs must be linked again to gain the fix.

**Tests.** `test_new_step_overtakes_news_of_rewind` and `SharedReader.*`.
