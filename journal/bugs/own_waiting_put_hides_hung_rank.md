# own_waiting_put_hides_hung_rank

[The rest](waiting_put_hides_rank_before_any_seal.md) was fixed later. **Found by** a model, testing the fixes of fill timeouts.

**How it showed.** A rank hung within a step, while a non-blocking put of its own waited in a full stream. Readers got only `not_yet`.

**Cause.** That put counted as holding its rank up, although nobody waited for it.

**Fix.** For a rank that has begun the step, it counts only while the program waits for some call of that client, or polls one.

Asking for a wait for the put itself would blame a coupled model, which starts its put and then waits for the other model's answer. Only one of its ranks may read that answer, so one waiting rank excuses all whose puts wait.

The first version applied to ranks that had not begun, too. That failed [an older test](cut_off_gateway_blames_waiting_rank.md), whose idle ranks are excused for a step that was declared ahead, as the manual of 0.4.0 promises.
A rank that hangs in that state makes the same calls, so it stays hidden until its put ends, or until another rank has sealed the step. By then the step is
no longer only declared ahead. `test_waiting_put_hides_rank_that_never_begins` once had a single rank, and so contradicted the older test. It now has two.

**Cost.** A rank that waits outside Sluice for whatever its unawaited put will cause, for longer than the fill timeout of a step that it has begun, is now late.

**Test.** `test_own_waiting_put_hides_hung_rank`.

**Review.** Another model agrees. A rank that hangs before it begins makes the calls of an idle one that the manual excuses.
