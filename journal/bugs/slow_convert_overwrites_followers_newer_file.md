# slow_convert_overwrites_followers_newer_file

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** A slow conversion replaced a follower's file of 24 rows with 6.

**Cause.** Any other stamp passed for an older one.

**Fix.** Before it writes, renames or sets aside a file, a conversion looks at the archive again. If its rows have gone, or the
file may be from a later state, it starts over. A lock was rejected, since a stopped conversion would stall the follower.

**Tests.** `tests/bugs/datasets/test_slow_convert_overwrites_followers_newer_file.py`.
