# polled_put_hides_hung_rank

**Found by** a model, testing 0.6.0.

**How it showed.** Readers got only `not_yet`.

**Cause.** One poll counted as a wait for ever.

**Fix.** A client reports how long ago its program waited or polled, and that excuses for one fill timeout.

**Test.** `test_polled_put_hides_hung_rank`.

**Cost.** A program that polls more seldom than its fill timeout no longer excuses other ranks. `test_polled_put_excuses_the_other_ranks` now goes on polling.
