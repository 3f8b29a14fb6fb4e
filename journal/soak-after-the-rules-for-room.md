# A soak after the rules for room

CI runs seeds 1 to 1,000 of the simulator, and those passed once the new rules for room were in. Seeds 30,000,001 to 30,030,000 at ebc8803f did not:
12 failed, where [release 0.4.0](final-soak.md) failed far more rarely. None lost a step or gave a wrong byte.

| Seeds | What was seen | Cause | Outcome |
|---|---|---|---|
| 30011548 | The nodes aborted | A pin followed an eviction in one entry | [Fixed](bugs/open_of_step_just_evicted_ends_nodes.md) |
| 30004590, 30006977, 30010951 | Streams deadlocked, one with no fault | Directories borrowed in lumps as large as these arenas | The lumps now suit the arena. No test is kept |
| 30012726, 30023830, 30015108, 30025373 | Two deadlocks, a `too_large` and a stuck repair | Not traced. All have the smallest ledger, as those three do | Open |
| 30003472 | A monitor skipped a step that one of its ranks had released | A salvage had lost the open, and new terms then forgot the release | Such a release now marks the step as begun. No test is kept |
| 30028197 | A subscriber skipped a step that it had opened | A salvage lost the open, and the group only then asked for `max_lag`. It was told of the skip | Neither the code nor the check was changed |
| 30020372, 30022963 | The operator's consent was refused, as more was at stake | In the second, a further fault. The first had none, and is not traced | The operator now consents again after a further fault |

After those fixes, 1 of the 10,000 seeds from 31,000,001 failed at d8e2d6bc: a repair was stuck in seed 31009214, which is not traced.

Almost any change gives a seed another history, so only the first row's fix has a test that shows it. The lesson is that a thousand seeds say little
about a change to admission: one failure in 2,500 passes CI two times in three.
