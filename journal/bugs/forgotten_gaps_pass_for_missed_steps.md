# forgotten_gaps_pass_for_missed_steps

**Fixed.** **Found by** a model, by growing one thing at a time.

**How it showed.** An archive with `--every` called numbers missed that were never put.

**Cause.** The stream's record counts the numbers in its oldest gaps as freed.

**Fix.** Before `known_from`, a subscriber has missed only what the record shows that somebody released.

**Tests.** `tests/bugs/datasets/test_forgotten_gaps_pass_for_missed_steps.py`.
