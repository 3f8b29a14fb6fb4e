# archive_behind_256_rewinds_drops_rows

**Fixed.** **Found by** a model, by growing one thing at a time.

**How it showed.** An archive that had missed 256 rewinds, none of which discarded anything, stopped, and its advice removed nine
good rows.

**Cause.** The oldest kept rewind is bounded by the stream's end, and a portable record lacks the live steps.

**Fix.** The end comes from the image.

**Tests.** `tests/bugs/datasets/test_archive_behind_256_rewinds_drops_rows.py`.
