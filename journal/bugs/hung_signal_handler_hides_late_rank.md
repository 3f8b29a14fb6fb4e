# hung_signal_handler_hides_late_rank

**Found by** a model, testing these fixes.

**How it showed.** A rank hung in a signal handler during a call, and readers never got `incomplete`. No release had this.

**Cause.** Its thread held the client's loop, and [bare renewals](starved_rank_is_called_incomplete.md) stopped its clock without a bound.

**Fix.** They do so for at most 10 s.

**Cost.** Such a rank is reported after 10 s, even under a shorter fill timeout.

**Tests.** `test_hung_signal_handler_hides_late_rank`.
