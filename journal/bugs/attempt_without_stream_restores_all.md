# attempt_without_stream_restores_all

**Found by** a model, reading the manual for wrong answers that it admits.

**How it showed.** `sluice import --restore --of-attempt 0` with no stream put back the old steps of every stream in the folder, and exited with 0.

**Cause.** Each stream counts its own attempts, and the option applied to all.

**Fix.** It needs a stream's name. To allow a folder with one stream would have let a script work until its job gained a second.

**Test.** `test_attempt_without_stream_restores_all`.
