# follower_calls_sound_archive_damaged

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** `convert --follow` exited with 6 when a running archive gained a count.

**Cause.** The variable was described before its chunk was written.

**Fix.** It is described afterwards. The converter also tries again if a file went missing while the description changed.

**Tests.** `tests/bugs/datasets/test_follower_calls_sound_archive_damaged.py`.
