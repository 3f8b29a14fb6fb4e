# removal_stalls_fitting_step

**Found by** a model, reviewing the open bugs.

**How it showed.** Five nodes with no flash lost one behind a full backlog. Another stream's next step still had room. After `sluice remove` of the dead node, the
same step waited for good, though the same four nodes held the same bytes.

**Cause.** A reservation allows for stripes that narrow when a host is lost. An oldest step did without that margin only while a host was down. After the removal none was.

**Fix.** A stream's oldest step always does without the margin, if that is all it lacks and nothing can be evicted.

**Test.** `test_removal_stalls_fitting_step`.

**Cost.** If another host is lost while such a step fills, it takes room back from later steps, or waits for a release.
