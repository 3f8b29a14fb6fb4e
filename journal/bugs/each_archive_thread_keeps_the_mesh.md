# each_archive_thread_keeps_the_mesh

**Found by** a model, testing release 0.6.0.

**How it showed.** Archiving a large step that was put with index lists. Each of an archive's threads takes 30 MiB, however large the step is. Sixteen
ranks put two steps of a mesh of 2^25 cells, 128 MiB each, and own runs of 256 cells. Eight threads should take 240 MiB, and take 133 if the same
values are put as boxes. With index lists they take about 500 MiB, and one thread alone takes 380.

**Cause.** The threads share one copy of the step's lists, but that copy and the plans for its tiles (src/client/lists/known_cuts.cpp,
src/client/states/past_plans.cpp) have budgets of their own.

**Fix.** **Open.** The memory has been [halved](../whole-rows-and-joins.md), to between 499 and 544 MiB against the test's 480, so the test may now
pass by chance.

**Test.** `test_each_archive_thread_keeps_the_mesh`, which is expected to fail.

**Cost.** None.
