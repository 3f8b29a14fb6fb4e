# waiting_put_hides_rank_before_any_seal

**Found by** a model, testing 0.6.0.

**How it showed.** Readers got only `not_yet`.

**Cause.** Any waiting put excused a rank that had not begun the step. An idle rank makes the same calls, so one of two promises had to yield, and the report of a hung rank matters more.

**Fix.** Such a put excuses only for one fill timeout after the program last waited for or polled a call of its client.

**Test.** `test_waiting_put_hides_rank_before_any_seal`.

**Cost.** An idle rank whose started put waits is now late for a step that was declared ahead, after up to two fill timeouts. The ranks of `test_cut_off_gateway_blames_waiting_rank` now wait for their puts.
